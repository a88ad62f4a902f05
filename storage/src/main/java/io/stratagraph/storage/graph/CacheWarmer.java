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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the unused part of the cache from a sequential scan of a partition. Under skewed traffic, reads of rarely used
 * keys keep missing for hours, and a scan loads a group for a fraction of the cost of a miss.
 *
 * <p>A pass covers one key space. It starts once the misses in that space have cost about as much as its previous pass,
 * so warming at most doubles the cost of misses, and a bulk load, which reads no edges, does not warm them. It scans one
 * page at a time on a background thread and stops when the cache has no room left, so it never evicts anything.
 *
 * <p>The room may not suffice for all spaces, so the one whose misses cost most comes first, and a pass pauses while one of a
 * higher {@link Priority} is due on its loop. Sorted and long lists are most of the bytes and few of the reads, so the first pass
 * of a space leaves them to a further one.
 */
final class CacheWarmer {
    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_MISS_COUNT = 1000;
    private static final long SCANNED_GROUPS_PER_MISS = 10;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int BYTES_PER_GROUP = 64;
    private static final int MAX_FILL_PERCENT = 95;
    private static final int MAX_STANDBY_FILL_PERCENT = 60;

    /** A miss of edges is a seek, which costs about this many look-ups of a row. */
    private static final int EDGE_MISS_COST = 3;

    /** In the order in which a follower warms them. */
    private static final List<KeySpace> SPACES =
            List.of(KeySpace.VERTEX, KeySpace.CLAIM, KeySpace.IN_EDGE, KeySpace.OUT_EDGE);

    /** Why a pass runs, from the most urgent reason. */
    private enum Priority {
        LEADER_MISSES,
        /** See {@link #requestPreload}. */
        PRELOAD,
        FOLLOWER_MISSES,
        LEADER_LISTS,
        /** So that it can take over, a follower warms each space that a leader of its loop has warmed. */
        STANDBY,
        STANDBY_LISTS;

        boolean isLeaderPass() {
            return this == LEADER_MISSES || this == LEADER_LISTS;
        }

        /** Passes that no miss has asked for leave more of the cache free for what is being read. */
        int getMaxFillPercent() {
            return isLeaderPass() || this == FOLLOWER_MISSES ? MAX_FILL_PERCENT : MAX_STANDBY_FILL_PERCENT;
        }
    }

    /** What the warmers of one loop share. */
    static final class Budget {
        private final CacheTable cache;
        private final Set<KeySpace> leaderWarmedSpaces = EnumSet.noneOf(KeySpace.class);
        /** One element per page that is being read. */
        private final List<Priority> runningPriorities = new ArrayList<>();

        Budget(CacheTable cache) {
            this.cache = cache;
        }

        private boolean hasRoom(Priority priority) {
            return cache.getUsedBytes() < cache.getCapacityBytes() * priority.getMaxFillPercent() / 100;
        }

        private boolean allows(Priority priority) {
            return hasRoom(priority)
                    && runningPriorities.stream().allMatch(running -> running.compareTo(priority) >= 0);
        }
    }

    private record Group(GroupKind kind, byte[] key, byte[] value) {}

    private record Pass(KeySpace space, Priority priority, boolean includesLists) {}

    /** Where an unfinished pass continues. */
    private record Position(byte[] nextKey, long scannedGroupCount) {}

    private record Page(List<Group> groups, byte @Nullable [] nextKey) {}

    private final DiskReadQueue diskReads;
    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final VersionedStore store;
    private final Budget budget;
    private final Cancellable timer;
    private boolean isLeader;
    private boolean isPreloadRequested;
    private boolean isStopped;

    private boolean isReadingPage;
    private final Map<Pass, Position> unfinishedPasses = new LinkedHashMap<>();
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
        this.timer = loop.scheduleRepeating(CHECK_PERIOD_NANOS, this::loadNextPage);
    }

    void setLeader(boolean leader) {
        if (leader != isLeader) {
            unfinishedPasses.clear();
        }
        isLeader = leader;
    }

    /** Warms each space once, without waiting for misses. */
    void requestPreload() {
        isPreloadRequested = true;
    }

    void stop() {
        isStopped = true;
        timer.cancel();
    }

    private void loadNextPage() {
        Pass pass = isReadingPage || isStopped ? null : choosePass();
        if (pass == null) {
            return;
        }
        Position position =
                unfinishedPasses.computeIfAbsent(pass, _ -> new Position(layout.getFirstKey(pass.space), 0));
        long loadAddress = store.getWrittenAddress();
        isReadingPage = true;
        budget.runningPriorities.add(pass.priority);
        diskReads
                .addScan(WorkClass.BACKGROUND, null, () -> readPage(pass, position.nextKey))
                .exceptionally(failure -> new Page(List.of(), null))
                .thenAccept(page -> {
                    isReadingPage = false;
                    budget.runningPriorities.remove(pass.priority);
                    long scannedGroupCount = position.scannedGroupCount + page.groups.size();
                    if (offerPage(pass, page, loadAddress) && page.nextKey != null) {
                        unfinishedPasses.replace(pass, new Position(page.nextKey, scannedGroupCount));
                    } else {
                        endPass(pass, scannedGroupCount);
                    }
                    loadNextPage();
                });
    }

    /** Among passes of one priority, an unfinished one comes first. */
    private @Nullable Pass choosePass() {
        return Stream.concat(unfinishedPasses.keySet().stream(), listDuePasses().stream())
                .filter(pass -> budget.allows(pass.priority))
                .min(Comparator.comparing(Pass::priority))
                .orElse(null);
    }

    private List<Pass> listDuePasses() {
        List<Pass> passes = new ArrayList<>();
        KeySpace dueSpace = findCostliestDueSpace();
        if (dueSpace != null) {
            Priority priority = isLeader ? Priority.LEADER_MISSES : Priority.FOLLOWER_MISSES;
            passes.add(new Pass(dueSpace, priority, !hasLists(dueSpace) || warmedSpaces.contains(dueSpace)));
        }
        for (KeySpace space : SPACES) {
            if (spacesWithoutLists.contains(space)) {
                passes.add(new Pass(space, isLeader ? Priority.LEADER_LISTS : Priority.STANDBY_LISTS, true));
            } else if (isPreloadRequested && !warmedSpaces.contains(space)) {
                passes.add(new Pass(space, Priority.PRELOAD, !hasLists(space)));
            } else if (!isLeader && budget.leaderWarmedSpaces.contains(space) && !warmedSpaces.contains(space)) {
                passes.add(new Pass(space, Priority.STANDBY, !hasLists(space)));
            }
        }
        return passes;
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

    /** Returns whether the cache has room for a further page. Its buckets fill unevenly, so it refuses some groups long before that. */
    private boolean offerPage(Pass pass, Page page, long loadAddress) {
        long refusedCount = page.groups.stream()
                .takeWhile(_ -> !isStopped)
                .filter(group -> !store.offerLoadedGroup(group.kind, group.key, group.value, loadAddress))
                .count();
        return budget.hasRoom(pass.priority) && refusedCount <= page.groups.size() * 3L / 4;
    }

    private void endPass(Pass pass, long scannedGroupCount) {
        unfinishedPasses.keySet().removeIf(other -> other.space == pass.space);
        dueMissCounts[pass.space.ordinal()] =
                store.getFoundMissCount(pass.space) + scannedGroupCount / SCANNED_GROUPS_PER_MISS;
        warmedSpaces.add(pass.space);
        if (pass.includesLists) {
            spacesWithoutLists.remove(pass.space);
        } else {
            spacesWithoutLists.add(pass.space);
        }
        if (pass.priority.isLeaderPass()) {
            budget.leaderWarmedSpaces.add(pass.space);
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
