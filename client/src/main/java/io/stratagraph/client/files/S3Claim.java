package io.stratagraph.client.files;

import java.io.IOException;
import java.io.OutputStream;

/**
 * S3 cannot make one object's change depend on another object, so each change tests the marker just before. A process that stalls between
 * the two can still make that one change, which the checksums of a backup then reveal.
 */
record S3Claim(S3Location directory, S3Location marker) implements DirectoryClaim {
    @Override
    public boolean isRevoked() throws IOException {
        return !marker.isFile();
    }

    void checkMarker() throws IOException {
        if (isRevoked()) {
            throw new IOException("marker=%s was deleted".formatted(marker));
        }
    }

    @Override
    public OutputStream createFile(String path) {
        return new S3Upload(directory.resolve(path), this);
    }

    @Override
    public void writeFile(String path, byte[] content) throws IOException {
        checkMarker();
        directory.resolve(path).replaceFile(content);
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
