package io.stratagraph.raft.wal;

import io.stratagraph.runtime.BootStore;
import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.DiskFile;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files of one log, as a disk of their own. On the node's disk their names end in {@code .GENERATION.INDEX}. Log 0 of
 * generation 0 has no suffix, and is thus the only log of release 0.1.0.
 */
record LogFiles(Disk disk, int generation, int logIndex) implements Disk {
    private static final Pattern FILE_NAME = Pattern.compile("([^.]+)(?:\\.(\\d{1,9})\\.(\\d{1,9}))?");

    /** Returns the log to which the file {@code name} of the node's {@code disk} belongs, if it is a segment. */
    static Optional<LogFiles> findOwner(Disk disk, String name) {
        Matcher parts = FILE_NAME.matcher(name);
        if (!parts.matches() || Segment.parseFileName(parts.group(1)).isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(
                parts.group(2) == null
                        ? new LogFiles(disk, 0, 0)
                        : new LogFiles(disk, Integer.parseInt(parts.group(2)), Integer.parseInt(parts.group(3))));
    }

    @Override
    public DiskFile open(String name) {
        return disk.open(name + getSuffix());
    }

    @Override
    public List<String> listFiles() {
        return disk.listFiles().stream()
                .filter(name -> findOwner(disk, name).filter(this::equals).isPresent())
                .map(name -> name.substring(0, name.length() - getSuffix().length()))
                .toList();
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    @Override
    public long getModifiedMillis(String name) {
        return disk.getModifiedMillis(name + getSuffix());
    }

    @Override
    public Optional<BootStore> openBootStore(String name) {
        return disk.openBootStore(name);
    }

    @Override
    public CompletableFuture<Void> rename(String source, String target) {
        return disk.rename(source + getSuffix(), target + getSuffix());
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return disk.delete(name + getSuffix());
    }

    private String getSuffix() {
        return generation == 0 && logIndex == 0 ? "" : "." + generation + "." + logIndex;
    }
}
