package io.stratagraph.simulation;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One file as the page cache and as the device hold it.
 *
 * <p>Invariant: {@code cached} equals {@code durable} with {@code unsyncedChanges} applied in order, except in the ranges that {@link #discardUnsyncedChanges} left in the page cache.
 */
final class SimulatedInode {
    private static final int SECTOR_BYTES = 512;

    /** Writes {@code data} at {@code position}, or sets the size to {@code position} if there is no data. */
    private record Change(long position, byte @Nullable [] data) {
        void applyTo(SparseBytes content) {
            if (data == null) {
                content.setSize(position);
            } else {
                content.write(position, data, 0, data.length);
            }
        }
    }

    private final ArrayDeque<Change> unsyncedChanges = new ArrayDeque<>();
    private SparseBytes cached = new SparseBytes();
    private SparseBytes durable = new SparseBytes();
    private long changeCount;

    /** The wall time of the last write. */
    long modifiedMillis;

    SparseBytes getContent() {
        return cached;
    }

    long getChangeCount() {
        return changeCount;
    }

    void write(long position, byte[] data) {
        addChange(new Change(position, data));
    }

    void setSize(long size) {
        addChange(new Change(size, null));
    }

    /** Extends the file on the device without syncing its data. */
    void preallocate(long size) {
        if (size > cached.getSize()) {
            setSize(size);
        }
        durable.setSize(Math.max(durable.getSize(), size));
    }

    /** Makes the first {@code syncedCount} changes durable. */
    void markDurable(long syncedCount) {
        while (changeCount - unsyncedChanges.size() < syncedCount) {
            unsyncedChanges.remove().applyTo(durable);
        }
    }

    /** Acts like Linux after a failed sync: the pages stay readable, but count as clean and are never written. */
    void discardUnsyncedChanges() {
        unsyncedChanges.clear();
    }

    /** Keeps nothing, everything or a random share of the unsynced writes; each sector keeps a prefix of its own. */
    void loseUnsyncedWrites(RandomGenerator random) {
        double keepProbability = switch (random.nextInt(4)) {
            case 0, 1 -> 0;
            case 2 -> 1;
            default -> random.nextDouble();
        };
        Set<Long> lostSectors = new HashSet<>();
        for (Change change : unsyncedChanges) {
            byte[] data = change.data();
            if (data == null) {
                if (random.nextDouble() < keepProbability) {
                    change.applyTo(durable);
                }
                continue;
            }
            for (int offset = 0; offset < data.length; ) {
                long position = change.position() + offset;
                int count = Math.min(data.length - offset, SECTOR_BYTES - (int) (position % SECTOR_BYTES));
                if (!lostSectors.contains(position / SECTOR_BYTES) && random.nextDouble() < keepProbability) {
                    durable.write(position, data, offset, count);
                } else {
                    lostSectors.add(position / SECTOR_BYTES);
                }
                offset += count;
            }
        }
        unsyncedChanges.clear();
        cached = durable.copy();
    }

    void invertByte(long position) {
        byte[] value = new byte[1];
        for (SparseBytes content : List.of(cached, durable)) {
            if (content.read(position, value, 0, 1) == 1) {
                value[0] = (byte) ~value[0];
                content.write(position, value, 0, 1);
            }
        }
    }

    SimulatedInode copyDurableState() {
        SimulatedInode copy = new SimulatedInode();
        copy.durable = durable.copy();
        copy.cached = durable.copy();
        copy.modifiedMillis = modifiedMillis;
        return copy;
    }

    private void addChange(Change change) {
        change.applyTo(cached);
        unsyncedChanges.add(change);
        changeCount++;
    }
}
