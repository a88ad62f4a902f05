package io.stratagraph.simulation;

import io.stratagraph.runtime.BootStore;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A process's access to the files of its machine. Syncs take the node's sync latency and complete in call order. */
final class SimulatedDisk implements Disk {
    private final SimulatedNode node;
    private final SimulatedLoop loop;
    private final SimulatedVolume volume;
    private final ArrayDeque<Runnable> pendingSyncs = new ArrayDeque<>();

    SimulatedDisk(SimulatedNode node, SimulatedLoop loop) {
        this.node = node;
        this.loop = loop;
        this.volume = node.getVolume();
    }

    @Override
    public DiskFile open(String name) {
        return new OpenFile(loop.isStopped() ? new SimulatedInode() : volume.openFile(name));
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(volume.getDirectory().getCurrent().keySet());
    }

    @Override
    public long getFreeBytes() {
        return node.getDiskCapacityBytes()
                - volume.getDirectory().getCurrent().values().stream()
                        .mapToLong(inode -> inode.getContent().getSize())
                        .sum();
    }

    @Override
    public long getModifiedMillis(String name) {
        SimulatedInode inode = volume.getDirectory().getCurrent().get(name);
        return inode == null ? 0 : inode.modifiedMillis;
    }

    @Override
    public Optional<BootStore> openBootStore(String name) {
        return Optional.of(new SimulatedBootStore(node.getBootValues(name), loop));
    }

    @Override
    public CompletableFuture<Void> rename(String source, String target) {
        return changeDirectory(files -> {
            SimulatedInode inode = files.remove(source);
            if (inode == null) {
                throw new UncheckedIOException(new NoSuchFileException(source));
            }
            files.put(target, inode);
        });
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return changeDirectory(files -> files.remove(name));
    }

    private CompletableFuture<Void> changeDirectory(Consumer<SortedMap<String, SimulatedInode>> change) {
        if (!loop.isStopped()) {
            volume.changeDirectory(change);
        }
        return syncDirectoryAnd(() -> {});
    }

    private CompletableFuture<Void> syncDirectoryAnd(Runnable syncFile) {
        long directoryNumber = volume.getDirectory().getCurrentNumber();
        CompletableFuture<Void> future = new CompletableFuture<>();
        pendingSyncs.add(() -> {
            volume.getDirectory().markDurable(directoryNumber);
            syncFile.run();
            if (!loop.isStopped()) {
                future.complete(null);
            }
        });
        loop.post(node.drawSyncNanos(), () -> pendingSyncs.remove().run());
        return future;
    }

    private record SimulatedBootStore(Map<Integer, byte[]> values, SimulatedLoop loop) implements BootStore {
        @Override
        public byte[] read(int slot) {
            return values.getOrDefault(slot, new byte[0]).clone();
        }

        @Override
        public void write(int slot, byte[] value) {
            if (!loop.isStopped()) {
                values.put(slot, value.clone());
            }
        }
    }

    private record PendingWrite(long position, int length) {}

    private final class OpenFile implements DiskFile {
        private final SimulatedInode inode;
        /** The ranges of the unfinished calls of {@link #writeAndSync}, in call order. */
        private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();

        private boolean isClosed;

        OpenFile(SimulatedInode inode) {
            this.inode = inode;
        }

        @Override
        public long getSize() {
            checkOpen();
            return inode.getContent().getSize();
        }

        @Override
        public int read(long position, byte[] target, int offset, int length) {
            checkOpen();
            for (PendingWrite write : pendingWrites) {
                if (position < write.position + write.length && write.position < position + length) {
                    throw new IllegalStateException(
                            "The read at position=%d overlaps the unfinished %s".formatted(position, write));
                }
            }
            return inode.getContent().read(position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) {
            checkOpen();
            if (!loop.isStopped()) {
                node.checkDiskSpace();
                inode.modifiedMillis = node.getEpochMillis();
                node.getCostMeter().recordWrite(length);
                node.getCostMeter().pauseCounting();
                inode.write(position, Arrays.copyOfRange(source, offset, offset + length));
                node.getCostMeter().resumeCounting();
            }
        }

        /** Writes at once, and fails a caller that depends on that: a real file may write at any time before the sync. */
        @Override
        public CompletableFuture<Void> writeAndSync(long position, byte[] source, int length) {
            node.getCostMeter().pauseCounting();
            byte[] original = Arrays.copyOf(source, length);
            node.getCostMeter().resumeCounting();
            write(position, source, 0, length);
            pendingWrites.add(new PendingWrite(position, length));
            return sync().thenRun(() -> {
                PendingWrite write = pendingWrites.remove();
                if (!Arrays.equals(source, 0, length, original, 0, length)) {
                    throw new IllegalStateException("The source of %s changed before its sync".formatted(write));
                }
            });
        }

        @Override
        public CompletableFuture<Void> preallocate(long size) {
            checkOpen();
            return syncDirectoryAnd(() -> inode.preallocate(size));
        }

        @Override
        public void truncate(long size) {
            if (size < getSize() && !loop.isStopped()) {
                inode.setSize(size);
            }
        }

        @Override
        public CompletableFuture<Void> sync() {
            checkOpen();
            long changeCount = inode.getChangeCount();
            return syncDirectoryAnd(() -> {
                if (node.isSyncFailing()) {
                    inode.discardUnsyncedChanges();
                    IOException cause = new IOException("Input/output error");
                    node.fail("Cannot sync a file: " + cause.getMessage(), cause);
                } else {
                    node.getCostMeter().pauseCounting();
                    inode.markDurable(changeCount);
                    node.getCostMeter().resumeCounting();
                }
            });
        }

        @Override
        public void close() {
            isClosed = true;
        }

        private void checkOpen() {
            if (isClosed) {
                throw new IllegalStateException("The file is closed");
            }
        }
    }
}
