package io.stratagraph.bench.cache;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Removes the table files of some stores from Linux's page cache every 50 ms until it is closed, as if they exceeded memory. */
final class PageCacheEvictor implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
    private static final MethodHandle FADVISE = linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);

    private final CompletableFuture<Void> eviction;
    private volatile boolean isClosed;

    PageCacheEvictor(List<Path> storeDirectories) {
        eviction = CompletableFuture.runAsync(
                () -> {
                    while (!isClosed) {
                        storeDirectories.forEach(PageCacheEvictor::evictTableFiles);
                        LockSupport.parkNanos(INTERVAL_NANOS);
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }

    /** Throws if an eviction has failed. */
    @Override
    public void close() {
        isClosed = true;
        eviction.join();
    }

    private static void evictTableFiles(Path directory) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.sst")) {
            for (Path file : files) {
                // A compaction may have deleted the file.
                if (!tryEvictFile(file) && Files.exists(file)) {
                    throw new IOException("Cannot remove file=%s from the page cache".formatted(file));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean tryEvictFile(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
            if (descriptor < 0) {
                return false;
            }
            int errorNumber = (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
            return (int) CLOSE.invokeExact(descriptor) == 0 && errorNumber == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call posix_fadvise for file=" + file, e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
