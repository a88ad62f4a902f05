package io.stratagraph.front.server.access;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.UnicodeText;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** A user name and a password as a client presents them. */
public record Credentials(String userName, String password) {
    private static final String BASIC_PREFIX = "Basic ";
    private static final int MAX_ENCODED_LENGTH = 2_048;

    /** Parses an HTTP {@code Authorization} header; returns null if it is absent or malformed. */
    public static @Nullable Credentials fromBasicHeader(@Nullable String header) {
        if (header == null || !header.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())) {
            return null;
        }
        String[] fields =
                decodeBase64(header.substring(BASIC_PREFIX.length()).trim()).split(":", 2);
        // The hash pads a password with zero bytes, so it would not tell one that ends in them from the rest.
        return fields.length == 2 && fields[1].indexOf(0) < 0 ? new Credentials(fields[0], fields[1]) : null;
    }

    /** Parses a SASL PLAIN response (RFC 4616) in Base64; returns null if it is malformed. */
    public static @Nullable Credentials fromSaslPlain(@Nullable String response) {
        String[] fields =
                response == null ? new String[0] : decodeBase64(response).split("\0", -1);
        return fields.length == 3 ? new Credentials(fields[1], fields[2]) : null;
    }

    /** Returns the value of an {@code Authorization} header. */
    public String toBasicHeader() {
        return BASIC_PREFIX
                + Base64.getEncoder().encodeToString((userName + ":" + password).getBytes(StandardCharsets.UTF_8));
    }

    private static String decodeBase64(String text) {
        try {
            byte[] bytes = text.length() > MAX_ENCODED_LENGTH
                    ? new byte[0]
                    : Base64.getDecoder().decode(text);
            return UnicodeText.decodeUtf8(bytes, 0, bytes.length);
        } catch (IllegalArgumentException | StratagraphException _) {
            return "";
        }
    }

    @Override
    public String toString() {
        return "Credentials[userName=" + userName + "]";
    }
}
