package io.stratagraph.storage.graph;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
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
 * <p>The room may not suffice for all spaces, so the one whose misses cost most comes first. Sorted and long lists are most of
 * the bytes and few of the reads, so the first pass of a space leaves them to a further one, which comes last.
 *
 * <p>A follower starts a pass only while no leader of its loop runs one. So that it can take over, it also warms, once, each
 * space that such a leader has warmed, but leaves more of the cache free for what is being read.
 */
final class CacheWarmer {
    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_MISS_COUNT = 1000;
    private static final long SCANNED_GROUPS_PER_MISS = 10;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int BYTES_PER_GROUP = 64;
    private static final int MAX_FILL_PERCENT = 90;
    private static final int MAX_STANDBY_FILL_PERCENT = 60;

    /** A miss of edges is a seek, which costs about this many look-ups of a row. */
    private static final int EDGE_MISS_COST = 3;

    /** In the order in which a follower warms them. */
    private static final List<KeySpace> SPACES =
            List.of(KeySpace.VERTEX, KeySpace.CLAIM, KeySpace.IN_EDGE, KeySpace.OUT_EDGE);

    /** What the warmers of one node share. */
    static final class Budget {
        private final CacheRing cache;
        private final Set<KeySpace> leaderWarmedSpaces = EnumSet.noneOf(KeySpace.class);
        private int leaderPassCount;

        Budget(CacheRing cache) {
            this.cache = cache;
        }

        private boolean hasRoom(int maxFillPercent) {
            return !cache.hasEvicted() && cache.getUsedBytes() < cache.getRingBytes() * maxFillPercent / 100;
        }
    }

    private record Group(GroupKind kind, byte[] key, byte[] value) {}

    private record Pass(KeySpace space, int maxFillPercent, boolean isLeaderPass, boolean includesLists) {}

    private record Page(List<Group> groups, byte @Nullable [] nextKey) {}

    private final DiskReadQueue diskReads;
    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final VersionedStore store;
    private final Budget budget;
    private final Cancellable timer;
    private boolean isLeader;
    private boolean isStopped;

    private boolean passRunning;
    private final Set<KeySpace> warmedSpaces = EnumSet.noneOf(KeySpace.class);
    /** The spaces whose last pass left out the lists that are cached separately. */
    private final Set<KeySpace> spacesWithoutLists = EnumSet.noneOf(KeySpace.class);

    /** Per key space, the {@link VersionedStore#getFoundMissCount} above which the next pass is due. */
    private final long[] dueMissCounts = new long[KeySpace.COUNT];

    CacheWarmer(
            EventLoop loop,
            DiskReadQueue diskReads,
            KeyValueReader disk,
            KeyLayout layout,
            VersionedStore store,
            Budget budget) {
        this.diskReads = diskReads;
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
        Pass pass = passRunning || isStopped || !budget.hasRoom(MAX_FILL_PERCENT) ? null : choosePass();
        if (pass != null) {
            passRunning = true;
            budget.leaderPassCount += pass.isLeaderPass ? 1 : 0;
            loadPages(pass, layout.getFirstKey(pass.space), 0);
        }
    }

    private @Nullable Pass choosePass() {
        if (!isLeader && budget.leaderPassCount > 0) {
            return null;
        }
        KeySpace dueSpace = findCostliestDueSpace();
        if (dueSpace != null) {
            return new Pass(
                    dueSpace, MAX_FILL_PERCENT, isLeader, !hasLists(dueSpace) || warmedSpaces.contains(dueSpace));
        }
        for (KeySpace space : SPACES) {
            if (spacesWithoutLists.contains(space)) {
                return new Pass(space, MAX_FILL_PERCENT, isLeader, true);
            }
            if (!isLeader && budget.leaderWarmedSpaces.contains(space) && !warmedSpaces.contains(space)) {
                return new Pass(space, MAX_STANDBY_FILL_PERCENT, false, true);
            }
        }
        return null;
    }

    private @Nullable KeySpace findCostliestDueSpace() {
        return SPACES.stream()
                .filter(space -> getExcessMissCount(space) >= MIN_MISS_COUNT && !spacesWithoutLists.contains(space))
                .max(Comparator.comparingLong(
                        space -> getExcessMissCount(space) * (hasLists(space) ? EDGE_MISS_COST : 1)))
                .orElse(null);
    }

    private long getExcessMissCount(KeySpace space) {
        return store.getFoundMissCount(space) - dueMissCounts[space.ordinal()];
    }

    private boolean hasLists(KeySpace space) {
        return layout.isEdgeKey(layout.getFirstKey(space));
    }

    private void loadPages(Pass pass, byte @Nullable [] fromKey, long scannedGroupCount) {
        if (fromKey == null || isStopped || !budget.hasRoom(pass.maxFillPercent)) {
            endPass(pass, scannedGroupCount);
            return;
        }
        long loadAddress = store.getWrittenAddress();
        diskReads
                .addScan(WorkClass.BACKGROUND, null, () -> readPage(pass, fromKey))
                .exceptionally(failure -> new Page(List.of(), null))
                .thenAccept(page -> {
                    long refusedCount = page.groups.stream()
                            .takeWhile(_ -> budget.hasRoom(pass.maxFillPercent))
                            .filter(group -> !store.offerLoadedGroup(group.kind, group.key, group.value, loadAddress))
                            .count();
                    // Small entries fill the index before the ring.
                    boolean isIndexFull = refusedCount > page.groups.size() / 2;
                    loadPages(pass, isIndexFull ? null : page.nextKey, scannedGroupCount + page.groups.size());
                });
    }

    private void endPass(Pass pass, long scannedGroupCount) {
        dueMissCounts[pass.space.ordinal()] =
                store.getFoundMissCount(pass.space) + scannedGroupCount / SCANNED_GROUPS_PER_MISS;
        warmedSpaces.add(pass.space);
        if (pass.includesLists) {
            spacesWithoutLists.remove(pass.space);
        } else {
            spacesWithoutLists.add(pass.space);
        }
        passRunning = false;
        if (pass.isLeaderPass) {
            budget.leaderPassCount--;
            budget.leaderWarmedSpaces.add(pass.space);
            startPassIfUseful();
        }
    }

    /** Reads whole groups from {@code fromKey}, which is a group key or the start of the pass's space. */
    private Page readPage(Pass pass, byte[] fromKey) {
        try (KeyValueIterator iterator = disk.scan(fromKey, layout.getEndKey(pass.space))) {
            return hasLists(pass.space)
                    ? readEdges(iterator, fromKey, pass.includesLists)
                    : readValues(iterator, pass.space);
        }
    }

    private static Page readValues(KeyValueIterator iterator, KeySpace space) {
        List<Group> groups = new ArrayList<>();
        for (int byteCount = 0; iterator.next(); ) {
            if (byteCount >= PAGE_BYTES) {
                return new Page(groups, iterator.getKey());
            }
            byte[] value = iterator.getValue();
            groups.add(new Group(
                    GroupKind.VALUE,
                    iterator.getKey(),
                    space == KeySpace.VERTEX ? RowStub.toCachedForm(value) : value));
            byteCount += value.length + BYTES_PER_GROUP;
        }
        return new Page(groups, null);
    }

    private Page readEdges(KeyValueIterator iterator, byte[] fromKey, boolean includesLists) {
        List<Group> groups = new ArrayList<>();
        AdjacencyHeadLoader loader = new AdjacencyHeadLoader(iterator);
        loader.start(fromKey, Overlay.create());
        int byteCount = 0;
        for (byte[] key = loader.peekKey(); key != null; key = loader.peekKey()) {
            byte[] groupKey = Arrays.copyOf(key, layout.getGroupLength(key));
            if (byteCount >= PAGE_BYTES) {
                return new Page(groups, groupKey);
            }
            List<StoredEntry> lists = new ArrayList<>();
            groups.add(new Group(GroupKind.HEAD, groupKey, loader.loadHead(groupKey, _ -> includesLists, lists)));
            byteCount += groups.getLast().value.length + BYTES_PER_GROUP;
            for (StoredEntry list : lists) {
                groups.add(new Group(GroupKind.LIST, list.key(), list.value()));
                byteCount += list.value().length + BYTES_PER_GROUP;
            }
        }
        return new Page(groups, null);
    }
}
