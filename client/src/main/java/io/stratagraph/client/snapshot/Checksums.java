package io.stratagraph.client.snapshot;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The checksums of a job's files, in the format of {@code sha256sum}. */
public final class Checksums {
    private Checksums() {}

    public static String computeLine(Path file) {
        return computeChecksum(file) + "  " + file.getFileName();
    }

    public static String computeChecksum(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            MessageDigest digest = createSha256();
            new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(digest.digest());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JDK lacks SHA-256", e);
        }
    }
}
