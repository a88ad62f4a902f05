package io.stratagraph.storage.graph;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fills the unused part of the cache from a sequential scan of a partition. Under skewed traffic, reads of rarely used
 * keys keep missing for hours, and a scan loads a group for a fraction of the cost of a miss.
 *
 * <p>A pass covers one key space. It starts once the misses in that space have cost about as much as its previous pass,
 * so warming at most doubles the cost of misses, and a bulk load, which reads no edges, does not warm them. It scans one
 * page at a time on a background thread and stops when the cache has no room left, so it never evicts anything.
 *
 * <p>A follower reads only the vertex rows that commits change. It warms those, while no leader on the node needs the
 * room.
 */
final class CacheWarmer {
    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_MISS_COUNT = 1000;
    private static final long SCANNED_GROUPS_PER_MISS = 10;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int BYTES_PER_GROUP = 64;
    private static final int MAX_FILL_PERCENT = 95;

    /** The cheapest pass comes first. */
    private static final List<KeySpace> SPACES =
            List.of(KeySpace.VERTEX, KeySpace.CLAIM, KeySpace.IN_EDGE, KeySpace.OUT_EDGE);

    /** What the warmers of one node share. */
    static final class Budget {
        private final ReadCache cache;
        private int leaderPassCount;

        Budget(ReadCache cache) {
            this.cache = cache;
        }

        private boolean hasRoom() {
            return cache.getUsedBytes() < cache.getRingBytes() * MAX_FILL_PERCENT / 100;
        }
    }

    private record Page(List<StoredEntry> groups, byte @Nullable [] nextKey) {}

    private final EventLoop loop;
    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final VersionedStore store;
    private final Budget budget;
    private final Cancellable timer;
    private boolean isLeader;
    private boolean isStopped;

    private boolean passRunning;
    /** Per key space, the {@link VersionedStore#getFoundMissCount} above which the next pass is due. */
    private final long[] dueMissCounts = new long[KeySpace.COUNT];

    CacheWarmer(EventLoop loop, KeyValueReader disk, KeyLayout layout, VersionedStore store, Budget budget) {
        this.loop = loop;
        this.disk = disk;
        this.layout = layout;
        this.store = store;
        this.budget = budget;
        this.timer = loop.scheduleRepeating(CHECK_PERIOD_NANOS, this::startPassIfUseful);
    }

    void setLeader(boolean leader) {
        isLeader = leader;
    }

    void stop() {
        isStopped = true;
        timer.cancel();
    }

    private void startPassIfUseful() {
        if (passRunning) {
            return;
        }
        boolean isLeaderPass = isLeader;
        for (KeySpace space : SPACES) {
            if (isDue(space)) {
                passRunning = true;
                budget.leaderPassCount += isLeaderPass ? 1 : 0;
                loadPages(space, layout.getFirstKey(space), 0, () -> {
                    passRunning = false;
                    budget.leaderPassCount -= isLeaderPass ? 1 : 0;
                    if (isLeader && !isStopped) {
                        startPassIfUseful();
                    }
                });
                return;
            }
        }
    }

    private boolean isDue(KeySpace space) {
        return store.getFoundMissCount(space) >= dueMissCounts[space.ordinal()] + MIN_MISS_COUNT
                && (isLeader || (space == KeySpace.VERTEX && budget.leaderPassCount == 0));
    }

    private void loadPages(KeySpace space, byte @Nullable [] fromKey, long scannedGroupCount, Runnable onEnd) {
        if (fromKey == null || isStopped || !budget.hasRoom() || !(isLeader || space == KeySpace.VERTEX)) {
            dueMissCounts[space.ordinal()] =
                    store.getFoundMissCount(space) + scannedGroupCount / SCANNED_GROUPS_PER_MISS;
            onEnd.run();
            return;
        }
        long loadAddress = store.getWrittenAddress();
        loop.runInBackground(() -> readPage(space, fromKey))
                .exceptionally(failure -> new Page(List.of(), null))
                .thenAccept(page -> {
                    page.groups.forEach(group -> store.offerLoadedGroup(group.key(), group.value(), loadAddress));
                    loadPages(space, page.nextKey, scannedGroupCount + page.groups.size(), onEnd);
                });
    }

    /** Reads whole groups from {@code fromKey}, which is a group key or the start of {@code space}. */
    private Page readPage(KeySpace space, byte[] fromKey) {
        List<StoredEntry> groups = new ArrayList<>();
        int byteCount = 0;
        try (KeyValueIterator iterator = disk.scan(fromKey, layout.getEndKey(space))) {
            AdjacencyHeadLoader heads = layout.isEdgeKey(fromKey) ? new AdjacencyHeadLoader(iterator) : null;
            while (true) {
                byte[] key = heads != null ? heads.peekKey() : iterator.next() ? iterator.getKey() : null;
                byte[] groupKey = key == null || heads == null ? key : Arrays.copyOf(key, layout.getGroupLength(key));
                if (groupKey == null || byteCount >= PAGE_BYTES) {
                    return new Page(groups, groupKey);
                }
                groups.add(new StoredEntry(groupKey, heads != null ? heads.loadGroup(groupKey) : iterator.getValue()));
                byteCount += groups.getLast().value().length + BYTES_PER_GROUP;
            }
        }
    }
}
