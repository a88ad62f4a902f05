package io.stratagraph.client.snapshot;

import io.stratagraph.client.files.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The checksums of a job's files, in the format of {@code sha256sum}. */
public final class Checksums {
    private Checksums() {}

    public static String computeLine(Location file) {
        return computeChecksum(file) + "  " + file.getName();
    }

    public static String computeChecksum(Location file) {
        try (InputStream input = file.openInput()) {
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
