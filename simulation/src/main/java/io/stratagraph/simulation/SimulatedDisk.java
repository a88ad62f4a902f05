package io.stratagraph.simulation;

import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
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
            future.complete(null);
        });
        loop.post(node.drawSyncNanos(), () -> pendingSyncs.remove().run());
        return future;
    }

    private final class OpenFile implements DiskFile {
        private final SimulatedInode inode;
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
            return inode.getContent().read(position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) {
            checkOpen();
            if (!loop.isStopped()) {
                node.checkDiskSpace();
                inode.write(position, Arrays.copyOfRange(source, offset, offset + length));
            }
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
            return syncDirectoryAnd(() -> inode.markDurable(changeCount));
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
