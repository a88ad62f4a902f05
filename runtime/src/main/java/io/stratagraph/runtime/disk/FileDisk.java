package io.stratagraph.runtime.disk;

import io.stratagraph.runtime.BootStore;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A {@link Disk} over one directory of the local file system. */
public final class FileDisk implements Disk {
    /** A file system call. */
    interface IoCall<T> {
        T call() throws IOException;
    }

    private static final Pattern FILE_NAME = Pattern.compile("(?!\\.+$)[A-Za-z0-9._-]+");

    private final Path directory;
    private final DiskContext context;
    private final Function<String, Optional<BootStore>> bootStores;

    FileDisk(Path directory, DiskContext context, Function<String, Optional<BootStore>> bootStores) {
        this.bootStores = bootStores;
        this.directory = directory;
        this.context = context;
    }

    /** Returns {@code name} if it is a plain file name, and throws {@link IllegalArgumentException} otherwise. */
    public static String checkName(String name) {
        if (!FILE_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("name='%s' does not match %s".formatted(name, FILE_NAME));
        }
        return name;
    }

    @Override
    public DiskFile open(String name) {
        Path path = resolvePath(name);
        return new ChannelFile(this, path, run("open", path, () -> openChannel(path)));
    }

    @Override
    public List<String> listFiles() {
        return run("list", directory, () -> {
            try (Stream<Path> paths = Files.list(directory)) {
                return paths.map(path -> path.getFileName().toString()).sorted().toList();
            }
        });
    }

    @Override
    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public long getModifiedMillis(String name) {
        Path path = resolvePath(name);
        return run("stat", path, () -> Files.getLastModifiedTime(path)).toMillis();
    }

    @Override
    public Optional<BootStore> openBootStore(String name) {
        return bootStores.apply(name);
    }

    @Override
    public CompletableFuture<Void> rename(String source, String target) {
        Path path = resolvePath(source);
        run("rename", path, () -> Files.move(path, resolvePath(target), StandardCopyOption.ATOMIC_MOVE));
        return runBlocking("sync", directory, this::syncEntries);
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        Path path = resolvePath(name);
        // The last close frees the blocks, which is slow; holding a handle moves that off the loop.
        FileChannel handle = run("open", path, () -> openChannel(path));
        run("delete", path, () -> Files.deleteIfExists(path));
        return runBlocking("sync", directory, () -> {
            handle.close();
            syncEntries();
        });
    }

    /** A blocking file system call without a result. */
    interface IoAction {
        void run() throws IOException;
    }

    void syncEntries() throws IOException {
        DurableFiles.syncPath(directory);
    }

    <T> T run(String operation, Path path, IoCall<T> call) {
        try {
            return call.call();
        } catch (IOException e) {
            throw context.reportError(operation, path, e);
        }
    }

    CompletableFuture<Void> runBlocking(String operation, Path path, IoAction action) {
        return context.runBlocking(() -> {
            try {
                action.run();
                return null;
            } catch (IOException e) {
                throw context.reportError(operation, path, e);
            }
        });
    }

    private Path resolvePath(String name) {
        return directory.resolve(checkName(name));
    }

    private static FileChannel openChannel(Path path) throws IOException {
        return FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }
}
