package io.stratagraph.storage.graph;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.cache.CacheTable;
import io.stratagraph.runtime.work.ResumableTask;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.RowStub;
import io.stratagraph.storage.format.StoredEntry;
import io.stratagraph.storage.graph.WarmingBudget.Priority;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the unused part of the cache from a sequential scan of a partition. Under skewed traffic, reads of rarely used
 * keys keep missing for hours, and a scan loads a unit for a fraction of the cost of a miss.
 *
 * <p>A pass covers one key space, one page at a time, and stops when the {@link WarmingBudget} has no room left. It starts once the
 * misses in that space have cost about as much as its previous pass, so warming at most doubles the cost of misses. All spaces are
 * also warmed soon after the replica is opened, and when it is idle after it has grown, as at the end of a bulk load. A follower has few
 * misses, so after it has grown it also repeats a pass once a leader of its loop has needed one.
 *
 * <p>The room may not suffice for all spaces, so the one whose misses cost most comes first, and a pass pauses while one of a
 * higher {@link Priority} is due on its loop. Sorted and long lists are most of the bytes and few of the reads, so the first pass
 * of a space leaves them to a further one.
 */
final class CacheWarmer {
    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MIN_MISS_COUNT = 1000;
    private static final long SCANNED_KEYS_PER_MISS = 10;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int BYTES_PER_UNIT = 64;

    /** A replica is idle while it writes less than this per check. */
    private static final long MAX_IDLE_BYTES = 32 << 10;

    private static final int MIN_IDLE_CHECK_COUNT = 3;
    private static final long MIN_GROWTH_BYTES = 1 << 20;

    /** A miss of edges is a seek, which costs about this many look-ups of a row. */
    private static final int EDGE_MISS_COST = 3;

    /** In the order of the passes that no miss has asked for. */
    private static final List<KeySpace> SPACES =
            List.of(KeySpace.VERTEX, KeySpace.IN_EDGE, KeySpace.OUT_EDGE, KeySpace.CLAIM);

    private record Unit(UnitKind kind, byte[] key, byte[] value) {}

    private record Pass(KeySpace space, Priority priority, boolean includesLists) {}

    /** Where an unfinished pass continues. */
    private record Position(byte[] nextKey, long scannedKeyCount) {}

    private record Page(List<Unit> units, int scannedKeyCount, byte @Nullable [] nextKey) {}

    private final EventLoop loop;
    private final DiskReadQueue diskReads;
    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final VersionedStore store;
    private final UnitCache cache;
    private final WarmingBudget budget;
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

    /** Per key space, the {@link WarmingBudget#leaderPassCounts} at the end of this replica's last pass. */
    private final int[] followedPassCounts = new int[KeySpace.COUNT];

    /** The units that all passes have scanned, which estimates the size of the replica from above. */
    private long totalScannedCount;

    /** The {@link VersionedStore#getAppendedBytes} at the last check, and when {@link #warmedSpaces} was last cleared. */
    private long checkedBytes;

    private long warmedBytes;
    private int checkCount;
    private int idleCheckCount;
    /** Whether the spaces that are not in {@link #warmedSpaces} are due without misses. */
    private boolean isPreloadDue;

    CacheWarmer(
            EventLoop loop,
            DiskReadQueue diskReads,
            KeyValueReader disk,
            KeyLayout layout,
            VersionedStore store,
            UnitCache cache,
            WarmingBudget budget) {
        this.loop = loop;
        this.cache = cache;
        this.diskReads = diskReads;
        this.disk = disk;
        this.layout = layout;
        this.store = store;
        this.budget = budget;
        this.timer = loop.scheduleRepeating(CHECK_PERIOD_NANOS, this::checkForWork);
    }

    void setLeader(boolean leader) {
        if (leader != isLeader) {
            unfinishedPasses.clear();
            isPreloadRequested = false;
            budget.setLeader(cache, leader);
        }
        isLeader = leader;
    }

    /** Warms each space once, at once and with the priority of a leader. */
    void requestPreload() {
        isPreloadRequested = true;
        isPreloadDue = true;
        budget.setLeader(cache, true);
    }

    /** Returns whether a preload of any partition of this loop is running. */
    boolean isPreloading() {
        return budget.isRunning(Priority.PRELOAD);
    }

    void stop() {
        isStopped = true;
        timer.cancel();
        budget.setLeader(cache, false);
    }

    private void checkForWork() {
        long appendedBytes = store.getAppendedBytes();
        idleCheckCount = appendedBytes - checkedBytes < MAX_IDLE_BYTES ? idleCheckCount + 1 : 0;
        checkedBytes = appendedBytes;
        boolean hasGrown = appendedBytes - warmedBytes > Math.max(MIN_GROWTH_BYTES, totalScannedCount * BYTES_PER_UNIT);
        if (hasGrown && !isReadingPage && (!isPreloadDue || warmedSpaces.containsAll(SPACES))) {
            warmedBytes = appendedBytes;
            warmedSpaces.clear();
            spacesWithoutLists.clear();
            isPreloadDue = false;
        }
        // The first checks leave time for an election.
        isPreloadDue |= ++checkCount == MIN_IDLE_CHECK_COUNT || idleCheckCount >= MIN_IDLE_CHECK_COUNT;
        loadNextPage();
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
        budget.beginPage(pass.priority);
        diskReads
                .addScan(WorkClass.BACKGROUND, null, () -> readPage(pass, position.nextKey))
                .exceptionally(failure -> new Page(List.of(), 0, null))
                .thenCompose(page -> {
                    PageOffer offer = new PageOffer(pass, page, loadAddress);
                    // Only a leader's misses justify taking time from a busy loop.
                    WorkClass workClass =
                            pass.priority == Priority.LEADER_MISSES ? WorkClass.SHORT_READ : WorkClass.BACKGROUND;
                    return loop.runInSlices(workClass, offer).thenRun(() -> endPage(pass, position, page, offer));
                });
    }

    private void endPage(Pass pass, Position position, Page page, PageOffer offer) {
        isReadingPage = false;
        totalScannedCount += page.units.size();
        long scannedKeyCount = position.scannedKeyCount + page.scannedKeyCount;
        if (budget.endPage(pass.priority, page.units.size(), offer.refusedCount) && page.nextKey != null) {
            unfinishedPasses.replace(pass, new Position(page.nextKey, scannedKeyCount));
        } else {
            endPass(pass, scannedKeyCount);
        }
        loadNextPage();
    }

    /** Among passes of one priority, an unfinished one comes first. */
    private @Nullable Pass choosePass() {
        return Stream.concat(unfinishedPasses.keySet().stream(), listDuePasses().stream())
                .filter(pass -> budget.allowsPage(pass.priority))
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
            } else if (!warmedSpaces.contains(space)
                    && (isPreloadDue
                            || (!isLeader
                                    && budget.leaderPassCounts[space.ordinal()]
                                            > followedPassCounts[space.ordinal()]))) {
                Priority priority = isLeader || isPreloadRequested ? Priority.PRELOAD : Priority.STANDBY;
                passes.add(new Pass(space, priority, !hasLists(space)));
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

    private void endPass(Pass pass, long scannedKeyCount) {
        unfinishedPasses.keySet().removeIf(other -> other.space == pass.space);
        dueMissCounts[pass.space.ordinal()] =
                store.getFoundMissCount(pass.space) + scannedKeyCount / SCANNED_KEYS_PER_MISS;
        warmedSpaces.add(pass.space);
        if (pass.includesLists) {
            spacesWithoutLists.remove(pass.space);
        } else {
            spacesWithoutLists.add(pass.space);
        }
        if (pass.priority.isLeaderPass && scannedKeyCount >= MIN_MISS_COUNT) {
            budget.leaderPassCounts[pass.space.ordinal()]++;
        }
        followedPassCounts[pass.space.ordinal()] = budget.leaderPassCounts[pass.space.ordinal()];
    }

    /** Reads whole units from {@code fromKey}, which is a unit key or the start of the pass's space. */
    private Page readPage(Pass pass, byte[] fromKey) {
        try (KeyValueIterator iterator = disk.scan(fromKey, layout.getEndKey(pass.space))) {
            return hasLists(pass.space)
                    ? readEdges(iterator, fromKey, pass.includesLists)
                    : readValues(iterator, pass.space);
        }
    }

    private static Page readValues(KeyValueIterator iterator, KeySpace space) {
        List<Unit> units = new ArrayList<>();
        for (int byteCount = 0; iterator.next(); ) {
            if (byteCount >= PAGE_BYTES) {
                return new Page(units, units.size(), iterator.getKey());
            }
            byte[] value = iterator.getValue();
            units.add(new Unit(
                    UnitKind.VALUE, iterator.getKey(), space == KeySpace.VERTEX ? RowStub.toCachedForm(value) : value));
            byteCount += value.length + BYTES_PER_UNIT;
        }
        return new Page(units, units.size(), null);
    }

    private Page readEdges(KeyValueIterator iterator, byte[] fromKey, boolean includesLists) {
        List<Unit> units = new ArrayList<>();
        AdjacencyHeadLoader loader = new AdjacencyHeadLoader(iterator);
        loader.start(fromKey, null);
        int byteCount = 0;
        for (byte[] key = loader.peekKey(); key != null; key = loader.peekKey()) {
            byte[] unitKey = Arrays.copyOf(key, layout.getUnitLength(key));
            if (byteCount >= PAGE_BYTES) {
                return new Page(units, loader.getVisitedKeyCount(), unitKey);
            }
            List<StoredEntry> lists = new ArrayList<>();
            units.add(new Unit(UnitKind.HEAD, unitKey, loader.loadHead(unitKey, _ -> includesLists, lists)));
            byteCount += units.getLast().value.length + BYTES_PER_UNIT;
            for (StoredEntry list : lists) {
                units.add(new Unit(UnitKind.LIST, list.key(), list.value()));
                byteCount += list.value().length + BYTES_PER_UNIT;
            }
        }
        return new Page(units, loader.getVisitedKeyCount(), null);
    }

    /** Adds the units of a page to the cache. */
    private final class PageOffer implements ResumableTask {
        /** An insertion takes about as long as this many cached reads. */
        private static final int WORK_UNITS_PER_INSERTION = 2;

        private final Iterator<Unit> units;
        private final CacheTable.Insertion insertion;
        private final long loadAddress;
        int refusedCount;

        PageOffer(Pass pass, Page page, long loadAddress) {
            this.units = page.units.iterator();
            this.insertion = budget.getInsertion(pass.priority);
            this.loadAddress = loadAddress;
        }

        @Override
        public boolean runSlice(int workUnits) {
            for (int cost = 0; cost < workUnits && units.hasNext() && !isStopped; cost += WORK_UNITS_PER_INSERTION) {
                Unit unit = units.next();
                if (!store.offerLoadedUnit(unit.kind, unit.key, unit.value, loadAddress, insertion)) {
                    refusedCount++;
                }
            }
            return isStopped || !units.hasNext();
        }
    }
}
