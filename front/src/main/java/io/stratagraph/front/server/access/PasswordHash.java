package io.stratagraph.front.server.access;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/** A salted PBKDF2-HMAC-SHA256 hash, written as {@code pbkdf2-sha256$ITERATIONS$SALT$DIGEST}. */
public final class PasswordHash {
    private static final String SCHEME = "pbkdf2-sha256";
    private static final int DEFAULT_ITERATIONS = 600_000;

    /** Enough for the JVM to compile the hash, in a thirtieth of the default's time. */
    private static final int RANDOM_SECRET_ITERATIONS = 20_000;

    private static final int SALT_BYTES = 16;
    private static final int DIGEST_BYTES = 32;

    /** Matches no password, at the cost of a real hash, so that timing does not reveal which users exist. */
    static final PasswordHash UNMATCHABLE =
            new PasswordHash(DEFAULT_ITERATIONS, new byte[SALT_BYTES], new byte[DIGEST_BYTES]);

    private final int iterations;
    private final byte[] salt;
    private final byte[] digest;

    private PasswordHash(int iterations, byte[] salt, byte[] digest) {
        this.iterations = iterations;
        this.salt = salt;
        this.digest = digest;
    }

    public static PasswordHash create(String password) {
        return create(password, DEFAULT_ITERATIONS);
    }

    /** Returns a cheaper hash. {@code secret} must have over 100 random bits, so that it needs no protection against guessing. */
    public static PasswordHash createForRandomSecret(String secret) {
        return create(secret, RANDOM_SECRET_ITERATIONS);
    }

    private static PasswordHash create(String password, int iterations) {
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        return new PasswordHash(iterations, salt, computeDigest(password, salt, iterations));
    }

    static PasswordHash parse(String text) {
        String[] fields = text.split("\\$", -1);
        if (fields.length != 4
                || !fields[0].equals(SCHEME)
                || !fields[1].matches("[1-9][0-9]{0,8}")
                || fields[2].isEmpty()) {
            throw new IllegalArgumentException("a password hash has the form " + SCHEME + "$ITERATIONS$SALT$DIGEST");
        }
        Base64.Decoder decoder = Base64.getDecoder();
        return new PasswordHash(Integer.parseInt(fields[1]), decoder.decode(fields[2]), decoder.decode(fields[3]));
    }

    String format() {
        Base64.Encoder encoder = Base64.getEncoder();
        return String.join(
                "$",
                SCHEME,
                Integer.toString(iterations),
                encoder.encodeToString(salt),
                encoder.encodeToString(digest));
    }

    /** Deliberately slow: do not call it on an event loop. */
    boolean matches(String password) {
        return MessageDigest.isEqual(digest, computeDigest(password, salt, iterations));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PasswordHash hash
                && iterations == hash.iterations
                && Arrays.equals(salt, hash.salt)
                && Arrays.equals(digest, hash.digest);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(salt);
    }

    private static byte[] computeDigest(String password, byte[] salt, int iterations) {
        try {
            return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterations, DIGEST_BYTES * Byte.SIZE))
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JDK lacks PBKDF2WithHmacSHA256", e);
        }
    }
}
