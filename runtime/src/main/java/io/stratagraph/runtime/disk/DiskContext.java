package io.stratagraph.runtime.disk;

import io.stratagraph.runtime.NodeRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What files and stores need from their runtime: threads for blocking calls, and a way to report a failed disk. */
public interface DiskContext {
    /** Runs {@code work} on a thread that no other work delays. The future completes on the loop. */
    <T> CompletableFuture<T> runBlocking(Callable<T> work);

    /** See {@link NodeRuntime#failNode}. */
    void failNode(String message, @Nullable Throwable cause);

    /** Returns whether the node cannot serve without its disk. */
    default boolean isStateful() {
        return true;
    }

    /** Takes a stateful node out of service, and returns the exception for the caller to throw. */
    default UncheckedIOException reportError(String operation, Path path, Exception cause) {
        String message = ("Cannot %s %s: %s. If the disk is full, free some space and restart the node; if it is"
                        + " damaged, restart the node with an empty data directory. Keep the old one: it may hold the last intact replica of a partition")
                .formatted(operation, path, cause);
        if (isStateful()) {
            failNode(message, cause);
        }
        return new UncheckedIOException(message, cause instanceof IOException io ? io : new IOException(cause));
    }
}
