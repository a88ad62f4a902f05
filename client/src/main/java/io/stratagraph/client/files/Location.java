package io.stratagraph.client.files;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Names a file or a directory, which may not exist. Its string form is the one that users write. All calls block. */
public sealed interface Location permits LocalLocation, S3Location {
    /** Returns the entry {@code name} of this directory. */
    Location resolve(String name);

    String getName();

    boolean isFile() throws IOException;

    boolean isDirectory() throws IOException;

    /** Returns false for a link without a target. */
    boolean exists() throws IOException;

    /** Returns whether this entry of a listing is neither a file nor a directory, as a link without a target is. */
    default boolean isBrokenEntry() throws IOException {
        return !exists();
    }

    long getSize() throws IOException;

    /** Returns the entries of this directory, sorted by name. */
    List<Location> listEntries() throws IOException;

    /** Throws {@link java.nio.file.NoSuchFileException} if this file is missing. */
    InputStream openInput() throws IOException;

    /** Like {@link #openInput}, for a small file. */
    byte[] readBytes() throws IOException;

    /** Creates this directory, readable only by its owner, unless it exists. */
    void createDirectory() throws IOException;

    /** Writes this file atomically and durably. */
    void replaceFile(byte[] content) throws IOException;

    /** Creates the entry at the relative path {@code marker}, whose parent exists, and returns the right to change this directory while the marker exists. */
    DirectoryClaim claimDirectory(String marker) throws IOException;
}
