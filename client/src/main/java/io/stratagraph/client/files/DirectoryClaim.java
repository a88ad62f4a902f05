package io.stratagraph.client.files;

import java.io.IOException;
import java.io.OutputStream;

/** One process's right to change a directory. Every change fails once another process has deleted its marker. Paths are relative to the directory. */
public interface DirectoryClaim {
    boolean isRevoked() throws IOException;

    /** The content of the file is durable once the stream is closed, and its name after {@link #syncDirectory}. */
    OutputStream createFile(String path) throws IOException;

    /** Replaces the file atomically and durably. */
    void writeFile(String path, byte[] content) throws IOException;

    /** Returns whether a revoked claim can still make one deletion that it had begun. */
    boolean allowsLateDeletion();

    /** Deletes a file, or the marker of another claim. */
    void deleteEntry(String path) throws IOException;

    /** Makes the writes fail that other claims have begun, once their markers are deleted. */
    void cancelPendingWrites() throws IOException;

    void syncDirectory() throws IOException;

    /** Durably deletes the marker, and its parent unless that has other entries. */
    void release() throws IOException;
}
