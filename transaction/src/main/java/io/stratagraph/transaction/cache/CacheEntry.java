package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.runtime.cache.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A row or list at {@code baseTimestamp}, and the changes that the stream has delivered for it. It is a view of packed bytes.
 *
 * <p>Invariant of a ready entry: each write to its key that has been locked is in {@code base}, is among {@code changes}, has aborted,
 * lies past the end of a truncated list, or has an excluded scope. No committed change is at or below {@code baseTimestamp}.
 *
 * @param baseTimestamp while the entry is filling, the id of its fill instead
 * @param base a {@link CachedRow} or a {@link CachedList}
 */
record CacheEntry(State state, long baseTimestamp, Slice base, List<Change> changes) {
    private static final State[] STATES = State.values();

    enum State {
        /** Collects changes until its base has been read. */
        FILLING,
        READY,
        /** Keeps a value that is too large from being read again and again. */
        OVERSIZED
    }

    static CacheEntry decode(Slice bytes) {
        ByteReader reader = bytes.newReader();
        State state = STATES[reader.readByte()];
        long baseTimestamp = reader.readLong();
        Slice base = Slice.read(reader);
        List<Change> changes = reader.hasRemaining() ? new ArrayList<>() : List.of();
        while (reader.hasRemaining()) {
            changes.add(Change.readFrom(reader));
        }
        return new CacheEntry(state, baseTimestamp, base, changes);
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(state.ordinal());
        writer.writeLong(baseTimestamp);
        writer.writeVarInt(base.length());
        base.writeTo(writer);
        changes.forEach(change -> change.writeTo(writer));
    }

    boolean servesSnapshot(long timestamp) {
        return state == State.READY && baseTimestamp <= timestamp;
    }

    /**
     * Returns the mutations that lead from the base to the snapshot at {@code timestamp}, in their order, or null if a pending one may
     * be among them.
     *
     * @param isUsed selects the changes that the caller needs
     * @param isBlocking selects, of those, the pending ones that could change the caller's result
     */
    @Nullable
    List<Mutation> listMutations(long timestamp, Predicate<Change> isUsed, Predicate<Change> isBlocking) {
        List<Change> visible = new ArrayList<>();
        for (Change change : changes) {
            if (change.timestamp() <= timestamp && isUsed.test(change)) {
                if (change.isCommitted()) {
                    visible.add(change);
                } else if (isBlocking.test(change)) {
                    return null;
                }
            }
        }
        visible.sort(Change.VERSION_ORDER);
        return visible.stream().map(Change::decodeMutation).toList();
    }

    CacheEntry withChange(Change change) {
        List<Change> extended = new ArrayList<>(changes);
        extended.add(change);
        return new CacheEntry(state, baseTimestamp, base, extended);
    }

    CacheEntry withoutChanges(Predicate<Change> isRemoved) {
        List<Change> remaining = new ArrayList<>(changes);
        remaining.removeIf(isRemoved);
        return new CacheEntry(state, baseTimestamp, base, remaining);
    }

    boolean isExcluded(int scope) {
        return changes.stream().anyMatch(change -> change.isExclusion() && change.scope() == scope);
    }

    long countChanges(int scope) {
        return changes.stream().filter(change -> change.scope() == scope).count();
    }

    /** Records the outcome of a transaction; {@code commitTimestamp} is null after an abort. */
    CacheEntry withOutcome(long transactionId, @Nullable Long commitTimestamp) {
        List<Change> remaining = new ArrayList<>();
        for (Change change : changes) {
            if (change.transactionId() != transactionId || change.isExclusion()) {
                remaining.add(change);
            } else if (commitTimestamp != null) {
                remaining.add(change.withCommit(commitTimestamp));
            }
        }
        CacheEntry entry = new CacheEntry(state, baseTimestamp, base, remaining);
        return state == State.READY ? entry.withBase(baseTimestamp, base) : entry;
    }

    /** Returns a ready entry without the changes that {@code newBase} includes. */
    CacheEntry withBase(long newTimestamp, Slice newBase) {
        return new CacheEntry(State.READY, newTimestamp, newBase, changes)
                .withoutChanges(change -> change.isCommitted() && change.timestamp() <= newTimestamp);
    }

    /** Returns the highest commit timestamp of a change up to {@code maxTimestamp}, or 0. */
    long findLastCommit(long maxTimestamp) {
        long lastCommit = 0;
        for (Change change : changes) {
            if (change.isCommitted() && change.timestamp() <= maxTimestamp) {
                lastCommit = Math.max(lastCommit, change.timestamp());
            }
        }
        return lastCommit;
    }

    /** Returns the lowest timestamp at which a pending change may commit, or {@link Long#MAX_VALUE}. */
    long findFirstPending() {
        long firstPending = Long.MAX_VALUE;
        for (Change change : changes) {
            if (!change.isCommitted() && !change.isExclusion()) {
                firstPending = Math.min(firstPending, change.timestamp());
            }
        }
        return firstPending;
    }
}
