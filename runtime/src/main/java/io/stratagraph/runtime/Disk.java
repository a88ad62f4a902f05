package io.stratagraph.runtime;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One flat directory of files, used from the event loop. File names match {@code [A-Za-z0-9._-]+}.
 *
 * <p>An I/O error takes the node out of service ({@link NodeRuntime#failNode}) and is also reported to the caller as
 * an {@link java.io.UncheckedIOException}.
 */
public interface Disk {
    /** Opens the file, creating it empty if it is absent. A new file is durable after its first {@link DiskFile#sync}. */
    DiskFile open(String name);

    /** Returns the names of all files in ascending order. */
    List<String> listFiles();

    /** Returns how many more bytes the file system can store. */
    long getFreeBytes();

    /** Returns the wall time of the last change to the existing file {@code name}, in milliseconds since 1970. */
    long getModifiedMillis(String name);

    /** Opens the store {@code name} of this machine, which is no part of the directory. Empty if the machine offers none. */
    Optional<BootStore> openBootStore(String name);

    /**
     * Atomically renames {@code source}, replacing {@code target}. The change is visible at once and durable when the
     * future completes. Open handles of {@code source} stay valid.
     */
    CompletableFuture<Void> rename(String source, String target);

    /** Deletes the file if it exists. The change is visible at once and durable when the future completes. */
    CompletableFuture<Void> delete(String name);
}
