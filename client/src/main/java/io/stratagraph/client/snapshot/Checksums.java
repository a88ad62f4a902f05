package io.stratagraph.client.snapshot;

import io.stratagraph.client.files.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/** The checksums of a job's files, in the format of {@code sha256sum}. */
public final class Checksums {
    private Checksums() {}

    public static String formatLine(String checksum, String fileName) {
        return checksum + "  " + fileName;
    }

    public static String computeLine(Location file) {
        try (InputStream input = file.openInput()) {
            MessageDigest digest = createSha256();
            new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
            return formatLine(finishChecksum(digest), file.getName());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static String computeChecksum(byte[] content) {
        return HexFormat.of().formatHex(createSha256().digest(content));
    }

    public static String finishChecksum(MessageDigest digest) {
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Throws unless {@code file}, which was just written, has {@code content}. */
    public static void checkWrittenContent(Location file, byte[] content) throws IOException {
        if (!Arrays.equals(file.readBytes(), content)) {
            throw createMismatchError(file);
        }
    }

    static IOException createMismatchError(Location file) {
        return new IOException(file + " differs from the bytes that were written to it");
    }

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JDK lacks SHA-256", e);
        }
    }
}
