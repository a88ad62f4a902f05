package io.stratagraph.client.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.UUID;

/**
 * S3 cannot make one object's change depend on another object, but any client can abort a multipart upload. So each file is such an upload,
 * which is recorded beside the marker before the marker is tested. A process that deletes the marker and then aborts the recorded uploads has
 * revoked every write. A deletion can still be late, so callers delete only names that nobody writes again.
 */
record S3Claim(S3Location directory, S3Location markerDirectory, S3Location marker) implements DirectoryClaim {
    /** {@code load} skips a name with a leading period. */
    private static final String UPLOAD_RECORD_PREFIX = ".upload-";

    @Override
    public boolean isRevoked() throws IOException {
        return !marker.isFile();
    }

    void checkMarker() throws IOException {
        if (isRevoked()) {
            throw new IOException("marker=%s was deleted".formatted(marker));
        }
    }

    /** Returns the record, which has a line each for {@code uploadId} and {@code path}. */
    S3Location recordUpload(String uploadId, String path) throws IOException {
        S3Location record = markerDirectory.resolve(UPLOAD_RECORD_PREFIX + UUID.randomUUID());
        record.replaceFile((uploadId + "\n" + path).getBytes(StandardCharsets.UTF_8));
        return record;
    }

    @Override
    public void cancelPendingWrites() throws IOException {
        for (Location record : markerDirectory.listEntries()) {
            if (record.getName().startsWith(UPLOAD_RECORD_PREFIX)) {
                try {
                    String[] lines = new String(record.readBytes(), StandardCharsets.UTF_8).split("\n", 2);
                    if (lines.length != 2) {
                        throw new IOException(record + " is damaged; stop all other commands, and delete it");
                    }
                    S3Upload.abortUpload(directory.resolve(lines[1]), lines[0]);
                } catch (NoSuchFileException _) {
                    // Its writer has ended the upload.
                }
            }
        }
    }

    @Override
    public OutputStream createFile(String path) {
        return new S3Upload(this, path);
    }

    @Override
    public void writeFile(String path, byte[] content) throws IOException {
        try (OutputStream file = createFile(path)) {
            file.write(content);
        }
    }

    @Override
    public boolean allowsLateDeletion() {
        return true;
    }

    @Override
    public void deleteEntry(String path) throws IOException {
        checkMarker();
        directory.resolve(path).deleteFile();
    }

    @Override
    public void syncDirectory() {}

    @Override
    public void release() throws IOException {
        marker.deleteFile();
    }
}
