package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.runtime.work.RequestContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.Tag;

/**
 * Applies random commits, out of version order where locks would allow it, between write-backs, background loads,
 * restarts and changes of the edge order, and compares every kind of read with {@link ReferenceGraph}.
 */
@Tag("slow")
class GraphStorePropertyTest {
    private static final List<IndexDefinition> INDEXES =
            List.of(new IndexDefinition(0, "paid", "time", IndexType.LONG, false, 0));

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void smallListsMatchReference(@ForAll long seed) {
        new Run(seed, 5).execute(400);
    }

    @Property(tries = 20, seed = "2", shrinking = ShrinkingMode.OFF)
    void listsLongerThanCachedHeadMatchReference(@ForAll long seed) {
        new Run(seed, 600).execute(300);
    }

    @Property(tries = 5, seed = "3", shrinking = ShrinkingMode.OFF)
    void listsLongerThanPageMatchReference(@ForAll long seed) {
        new Run(seed, 9000).execute(200);
    }

    private record Commit(Version version, List<Mutation> mutations) {}

    private static final class Run {
        private final Random random;
        private final RandomGraphData data;
        private final StoreFixture fixture;
        private final int maxEdgeCount;
        /** Has the applied and the pending commits. */
        private final ReferenceGraph newestGraph = new ReferenceGraph();

        private final List<Commit> pending = new ArrayList<>();
        private final List<Commit> applied = new ArrayList<>();
        private final Set<String> livePostings = new HashSet<>();
        private long commitCount;
        /** Older snapshots may be refused. */
        private long floorTimestamp;

        Run(long seed, int maxEdgeCount) {
            this.maxEdgeCount = maxEdgeCount;
            random = new Random(seed);
            data = new RandomGraphData(random);
            fixture = new StoreFixture(seed, random.nextInt(4) == 0 ? 0 : 1 << 25);
            fixture.disk.readsFromMemory = seed % 2 == 0;
            fixture.setSchema(INDEXES, List.of(new EdgeOrder("paid", "time")));
        }

        void execute(int stepCount) {
            for (int step = 0; step < stepCount; step++) {
                switch (random.nextInt(10)) {
                    case 0, 1, 2, 3 -> prepareCommit();
                    case 4 -> runMaintenance();
                    default -> checkSnapshot();
                }
            }
            assertThat(fixture.disk.loopAccessCount)
                    .as("state store reads on the loop")
                    .isZero();
            checkPostings();
        }

        /** Pairs of commits tie on their timestamp, so that transaction ids decide. */
        private void prepareCommit() {
            commitCount++;
            Commit commit = new Commit(
                    new Version(1 + commitCount / 2, commitCount), data.createCommit(newestGraph, maxEdgeCount));
            Set<Object> lockedKeys = getLockKeys(commit, false);
            Set<Object> writtenKeys = getLockKeys(commit, true);
            for (Commit other : List.copyOf(pending)) {
                if (getLockKeys(other, true).stream().anyMatch(lockedKeys::contains)
                        || getLockKeys(other, false).stream().anyMatch(writtenKeys::contains)) {
                    apply(other);
                }
            }
            pending.add(commit);
            if (random.nextBoolean()) {
                apply(pending.get(random.nextInt(pending.size())));
            }
        }

        private void apply(Commit commit) {
            pending.remove(commit);
            applied.add(commit);
            applied.sort(Comparator.comparing(Commit::version));
            fixture.apply(commit.version, commit.mutations, intent -> {
                if (intent.live()) {
                    livePostings.add(formatPosting(intent));
                } else {
                    livePostings.remove(formatPosting(intent));
                }
            });
        }

        private void runMaintenance() {
            switch (random.nextInt(12)) {
                case 0 -> {
                    fixture.reopen();
                    floorTimestamp = getMaxTimestamp();
                }
                case 1 -> {
                    floorTimestamp = Math.max(floorTimestamp, getMaxTimestamp() - random.nextInt(5));
                    fixture.graph.collectHistory(floorTimestamp);
                }
                case 2 ->
                    fixture.setSchema(
                            INDEXES,
                            data.chooseSubset(RandomGraphData.LABELS).stream()
                                    .map(label -> new EdgeOrder(label, data.choose(RandomGraphData.KEYS)))
                                    .toList());
                case 3, 4 -> {
                    // Reaches into or past a migration, which raises the floor.
                    fixture.simulation.runFor(Duration.ofSeconds(5).plusMillis(random.nextInt(4)));
                    floorTimestamp = getMaxTimestamp();
                }
                case 5, 6 -> {
                    for (ReadOperation read : List.of(
                            new ReadOperation.Adjacency(data.createAdjacencyQuery(), RandomGraphData.IDS, null),
                            new ReadOperation.Vertices(data.createVertexQuery(), RandomGraphData.IDS))) {
                        RequestContext context = fixture.createContext();
                        fixture.graph
                                .readAsync(read, getMaxTimestamp(), context)
                                .whenComplete((_, _) -> context.close());
                    }
                    fixture.simulation.runFor(Duration.ofMillis(commitCount % 2));
                    prepareCommit();
                    fixture.writeBack();
                    fixture.simulation.runFor(Duration.ofMillis(2));
                }
                case 7 -> fixture.writeWithoutMarking();
                default -> fixture.writeBack();
            }
        }

        private void checkSnapshot() {
            long timestamp = Math.max(floorTimestamp, getMaxTimestamp() - data.choose(List.of(0, 1, 2, 4, 20)));
            try {
                checkSnapshotAt(timestamp);
            } catch (StratagraphException refusal) {
                // Only the byte cap may refuse a snapshot above the floor, and never the newest one.
                assertThat(refusal.getMessage()).contains("collectedTimestamp");
                assertThat(timestamp).isLessThan(getMaxTimestamp());
                assertThat(maxEdgeCount).isGreaterThan(100);
            }
        }

        private void checkSnapshotAt(long timestamp) {
            SnapshotChecker checker = new SnapshotChecker(replayThrough(timestamp), data);
            checker.checkPointReads(operation -> fixture.read(operation, timestamp));
            for (int remaining = 4; remaining > 0; remaining--) {
                AdjacencyQuery query = data.createAdjacencyQuery();
                ElementId vertex = data.choose(RandomGraphData.IDS);
                checker.checkAdjacency(
                        query, vertex, fixture.readAllPages(query, vertex, timestamp, fixture::writeBack));
                checkValidation(data.createCondition(), timestamp);
            }
            checker.checkEdgeCount(operation -> fixture.read(operation, timestamp));
            if (random.nextInt(20) == 0) {
                checker.checkScans(operation -> fixture.read(operation, timestamp));
                try (GraphSnapshot pinned = fixture.graph.pin(timestamp)) {
                    prepareCommit();
                    runMaintenance();
                    fixture.runOffLoop(() -> checker.checkScans(pinned::scan));
                }
            }
        }

        private void checkValidation(ReadCondition condition, long timestamp) {
            boolean expected = applied.stream()
                    .filter(commit -> commit.version.commitTimestamp() > timestamp)
                    .flatMap(commit -> commit.mutations.stream())
                    .anyMatch(mutation -> isWrittenBy(condition, mutation));
            // With long lists the byte cap can collect history, and then "changed" is always allowed.
            if (expected || maxEdgeCount <= 100) {
                assertThat(fixture.hasChangedSince(condition, timestamp))
                        .as("%s", condition)
                        .isEqualTo(expected);
            }
        }

        private void checkPostings() {
            Set<String> expected = new HashSet<>();
            replayThrough(Long.MAX_VALUE)
                    .vertices
                    .values()
                    .forEach(vertex -> VertexTable.derivePostings(
                            INDEXES, vertex, true, 0, posting -> expected.add(formatPosting(posting))));
            Set<String> scanned = new HashSet<>();
            try (GraphSnapshot pinned = fixture.graph.pin(Long.MAX_VALUE)) {
                byte[] cursor = null;
                do {
                    cursor = pinned.scanPostings(INDEXES, cursor, 2, posting -> scanned.add(formatPosting(posting)));
                } while (cursor != null);
            }
            assertThat(livePostings).isEqualTo(expected);
            assertThat(scanned).isEqualTo(expected);
        }

        private ReferenceGraph replayThrough(long timestamp) {
            ReferenceGraph graph = new ReferenceGraph();
            applied.stream()
                    .filter(commit -> commit.version.commitTimestamp() <= timestamp)
                    .forEach(commit -> commit.mutations.forEach(graph::apply));
            return graph;
        }

        private long getMaxTimestamp() {
            return applied.isEmpty() ? 0 : applied.getLast().version.commitTimestamp();
        }
    }

    private static String formatPosting(IntentRecord intent) {
        return intent.vertexId() + "/" + HexFormat.of().formatHex(intent.key());
    }

    /** Returns what a commit locks: all of it, or only what it locks exclusively. */
    private static Set<Object> getLockKeys(Commit commit, boolean exclusiveOnly) {
        Set<Object> keys = new HashSet<>();
        for (Mutation mutation : commit.mutations) {
            switch (mutation) {
                case Mutation.CreateVertex create -> keys.add(create.vertex().id());
                case Mutation.DropVertex drop -> keys.add(drop.vertex());
                case Mutation.SetProperty write -> {
                    if (!exclusiveOnly) {
                        keys.add(write.vertex());
                    }
                    if (!exclusiveOnly || write.values().isEmpty()) {
                        keys.add(List.of(write.vertex(), write.key()));
                    }
                }
                case Mutation.AddEdge add -> keys.add(add.edge().key());
                case Mutation.RemoveEdge remove -> keys.add(remove.edge().key());
                case Mutation.PutClaim claim -> keys.add(claim.key());
                case Mutation.RemoveClaim claim -> keys.add(claim.key());
                case Mutation.MarkVertex _ -> {}
            }
        }
        return keys;
    }

    private static boolean isWrittenBy(ReadCondition condition, Mutation mutation) {
        return switch (mutation) {
            case Mutation.CreateVertex create ->
                readsRow(condition, create.vertex().id(), null);
            case Mutation.DropVertex drop -> readsRow(condition, drop.vertex(), null);
            case Mutation.SetProperty write -> readsRow(condition, write.vertex(), write.key());
            case Mutation.AddEdge add ->
                readsEdge(condition, add.half(), add.edge().key());
            case Mutation.RemoveEdge remove ->
                readsEdge(condition, remove.half(), remove.edge().key());
            case Mutation.PutClaim claim -> condition.equals(new ReadCondition.Claim(claim.key()));
            case Mutation.MarkVertex _ -> false;
            case Mutation.RemoveClaim claim -> condition.equals(new ReadCondition.Claim(claim.key()));
        };
    }

    private static boolean readsEdge(ReadCondition condition, Direction half, EdgeKey edge) {
        return condition instanceof ReadCondition.Adjacency read && read.covers(half, edge);
    }

    /** A null {@code key} stands for the whole row. */
    private static boolean readsRow(ReadCondition condition, ElementId vertex, String key) {
        return switch (condition) {
            case ReadCondition.VertexExistence read -> read.vertex().equals(vertex) && key == null;
            case ReadCondition.Property read -> read.vertex().equals(vertex) && (key == null || key.equals(read.key()));
            case ReadCondition.AllProperties read ->
                read.vertex().equals(vertex)
                        && (key == null || !read.excludedKeys().contains(key));
            default -> false;
        };
    }
}
