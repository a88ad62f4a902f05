package io.stratagraph.runtime.disk;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.runtime.BootStore;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.KeyValueStore;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A node's data directory: {@code files/} for its {@link Disk}, {@code stores/NAME/} for each store, and {@code lock},
 * which keeps a second process out. Only its owner can read it.
 */
public final class DataDirectory implements AutoCloseable {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private final Path root;

    private final MeterRegistry registry;
    private final FileChannel lockFile;

    private final Map<String, RocksStore> stores = new HashMap<>();
    private final Map<String, Optional<TmpfsBootStore>> bootStores = new HashMap<>();

    /** Creates and locks {@code root}. Throws {@link UncheckedIOException} if it is unusable or in use. */
    public DataDirectory(Path root, MeterRegistry registry) {
        this.root = root.toAbsolutePath();

        this.registry = registry;
        try {
            Path files = Files.setPosixFilePermissions(Files.createDirectories(root.resolve("files")), OWNER_ONLY);
            Files.setPosixFilePermissions(Files.createDirectories(root.resolve("stores")), OWNER_ONLY);
            // The root may be a mount point that another user owns.
            if (Files.getOwner(root).equals(Files.getOwner(files))) {
                Files.setPosixFilePermissions(root, OWNER_ONLY);
            }
            DurableFiles.syncPath(root);
            DurableFiles.syncPath(root.resolve(".."));
            this.lockFile = acquireLock(root.resolve("lock"));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot use the data directory %s: %s".formatted(root, e), e);
        }

        File volume = this.root.toFile();
        Gauge.builder("stratagraph.disk.free.bytes", volume::getUsableSpace)
                .description("Usable space on the data directory's volume")
                .register(registry);
        Gauge.builder("stratagraph.disk.total.bytes", volume::getTotalSpace)
                .description("Size of the data directory's volume")
                .register(registry);
    }

    /** Returns the files as the loop of {@code context} uses them. */
    public Disk openDisk(DiskContext context) {
        return new FileDisk(root.resolve("files"), context, name -> openBootStore(name, context));
    }

    /** Like {@link #openDisk}, for a node that never restarts and must leave no file outside this directory. */
    public Disk openDiskWithoutBootStore(DiskContext context) {
        return new FileDisk(root.resolve("files"), context, _ -> Optional.empty());
    }

    private synchronized Optional<BootStore> openBootStore(String name, DiskContext context) {
        return bootStores
                .computeIfAbsent(
                        name,
                        _ -> TmpfsBootStore.open(
                                TmpfsBootStore.DEFAULT_DIRECTORY, name, root.resolve("files"), context))
                .map(BootStore.class::cast);
    }

    public synchronized KeyValueStore openStore(
            String name, int prefixLength, RocksEnvironment environment, DiskContext context) {
        return stores.computeIfAbsent(FileDisk.checkName(name), ignored -> {
                    RocksStore store =
                            new RocksStore(root.resolve("stores").resolve(name), prefixLength, environment, context);
                    registerGauge(name, store, "file.bytes", "total-sst-files-size", "Size of the SST files");
                    registerGauge(
                            name,
                            store,
                            "pending.compaction.bytes",
                            "estimate-pending-compaction-bytes",
                            "Bytes that compaction has yet to rewrite");
                    registerGauge(name, store, "level0.files", "num-files-at-level0", "SST files in level 0");
                    registerGauge(
                            name,
                            store,
                            "cache.bytes",
                            "block-cache-usage",
                            "Memory of the block cache and the write buffers");
                    return store;
                })
                .withContext(context);
    }

    /** Releases the stores and the lock. No other thread may still use them. */
    @Override
    public synchronized void close() throws IOException {
        stores.values().forEach(RocksStore::release);
        stores.clear();
        for (Optional<TmpfsBootStore> bootStore : bootStores.values()) {
            if (bootStore.isPresent()) {
                bootStore.get().close();
            }
        }
        lockFile.close();
    }

    private void registerGauge(
            String storeName, RocksStore store, String gaugeName, String property, String description) {
        Gauge.builder("stratagraph.store." + gaugeName, () -> store.getProperty(property))
                .tag("store", storeName)
                .description(description)
                .register(registry);
    }

    private static FileChannel acquireLock(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            return channel;
        } catch (OverlappingFileLockException e) {
            channel.close();
            throw new IOException("another node is using it", e);
        }
    }
}
