package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stratagraph.client.archive.ArchivedState;
import io.stratagraph.client.archive.RestorePoint;
import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.VersionRange;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.transaction.GraphTransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Mixes writes, schema changes, splits, failovers, wrong clocks and gaps of the follower, and then restores and seeks each time between them. */
class RestoreToTimeTest {
    private static final int SEED_COUNT = Integer.getInteger("restore.seedCount", 4);
    private static final int STEP_COUNT = 50;
    private static final FeedConfig FEED = new FeedConfig(3600);
    private static final SchemaSpec EMPTY_SCHEMA = new SchemaSpec(List.of(), List.of());
    private static final VersionRange PREVIOUS_RELEASE = new VersionRange(1, FeatureVersion.ONLINE_GROWTH.getNumber());

    /** Before and after each recorded time. It covers the resolution of the clocks and the round trip of their reports. */
    private static final Duration IDLE_PERIOD = Duration.ofMillis(10);

    private record State(long epochMillis, Map<Long, Object> values, SchemaSpec schema, int writeCount) {}

    private final Path directory;
    private final Map<Long, Object> values = new HashMap<>();
    private final List<State> states = new ArrayList<>();
    private final List<Front> fronts = new ArrayList<>();
    private IndexCluster cluster;
    private SimulatedArchive archive;
    private Random random;
    private SchemaSpec schema = EMPTY_SCHEMA;
    private int writeCount;
    private int initialClockErrorSeconds;

    RestoreToTimeTest(@TempDir Path directory) {
        this.directory = directory;
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresAndSeeksEveryTimeExactly(long seed) throws Exception {
        startCluster(seed, FeatureVersion.SUPPORTED);
        fronts.forEach(front -> front.node.setWallClockError(chooseClockError()));
        runSteps(true);

        List<SimulatedArchive.Line> lines = archive.readLines(chooseFront(), "cursor=earliest");
        assertThat(lines)
                .hasSize(writeCount)
                .extracting(SimulatedArchive.Line::time)
                .isSorted();
        assertThat(archive.findEnd().epochMillis())
                .isBetween(states.getLast().epochMillis, cluster.simulation.getEpochMillis());
        for (State state : states) {
            List<String> notices = new ArrayList<>();
            ArchivedState restored = archive.buildState(new RestorePoint.AtTime(state.epochMillis), notices);
            assertThat(SimulatedArchive.readValues(restored)).as("%s", state).isEqualTo(state.values);
            assertThat(restored.manifest().schema()).as("%s", state).isEqualTo(state.schema);
            assertThat(notices).isEmpty();
            assertThat(archive.readLines(chooseFront(), "since=" + Instant.ofEpochMilli(state.epochMillis)))
                    .as("%s", state)
                    .isEqualTo(lines.subList(state.writeCount, writeCount));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresTheExactSchemaOrASafeOneWithANoticeBeforeFinalization(long seed) throws Exception {
        startCluster(seed, PREVIOUS_RELEASE);
        runSteps(false);

        for (State state : states) {
            List<String> notices = new ArrayList<>();
            ArchivedState restored = archive.buildState(new RestorePoint.AtTime(state.epochMillis), notices);
            SchemaSpec restoredSchema = restored.manifest().schema();
            assertThat(SimulatedArchive.readValues(restored)).as("%s", state).isEqualTo(state.values);
            if (notices.isEmpty()) {
                assertThat(restoredSchema).as("%s", state).isEqualTo(state.schema);
            } else {
                assertThat(restoredSchema.expiryRules()).isEmpty();
                assertThat(restoredSchema.indexes()).allMatch(index -> satisfiesIndex(state.values, index));
            }
        }
    }

    @Test
    void readsPastTheTimeOfAFastFollowerAndRefusesThatOfAFastWriteBeforeFinalization() throws Exception {
        startCluster(1, PREVIOUS_RELEASE);
        Front rightFront = fronts.getFirst();
        Front fastFront = fronts.getLast();
        fastFront.node.setWallClockError(Duration.ofMinutes(10));
        archive.createBackup(rightFront);
        for (Front writer : List.of(rightFront, rightFront, rightFront, fastFront, rightFront)) {
            writeValue(writer);
            archive.followUntilCurrent(fastFront);
            cluster.runForSeconds(10);
            recordState();
        }

        State exact = states.get(2);
        assertThat(SimulatedArchive.readValues(
                        archive.buildState(new RestorePoint.AtTime(exact.epochMillis), new ArrayList<>())))
                .isEqualTo(exact.values);
        assertThatThrownBy(() ->
                        archive.buildState(new RestorePoint.AtTime(states.getLast().epochMillis), new ArrayList<>()))
                .hasMessageContaining("is ambiguous");
    }

    @Test
    void refusesTheTimeOfAFastWriteInASegmentThatSpansTheFinalization() throws Exception {
        startCluster(1, PREVIOUS_RELEASE);
        archive.createBackup(fronts.getFirst());
        fronts.getLast().node.setWallClockError(Duration.ofMinutes(10));
        writeValue(fronts.getLast());
        writeValue(fronts.getFirst());
        cluster.runForSeconds(10);
        recordState();
        cluster.featureVersions = FeatureVersion.SUPPORTED;
        fronts.forEach(front -> front.node.kill());
        cluster.storageNodes.forEach(node -> restartNode(node, cluster::startStorageNode));
        cluster.indexNodes.forEach(node -> restartNode(node, cluster::startIndexNode));
        Front upgraded = cluster.addFront(false);
        upgraded.run(() -> ClusterOperations.finalizeUpgrade(upgraded.view));
        cluster.runForSeconds(2);
        writeValue(upgraded);
        cluster.runForSeconds(2);
        archive.followUntilCurrent(upgraded);

        assertThatThrownBy(() -> assertRestores(states.getFirst())).hasMessageContaining("is ambiguous");
    }

    /** The clocks are wrong for 120 s. The follower of the step is not that of the last segment. */
    @ParameterizedTest
    @ValueSource(ints = {-60, 2, 60, 3600})
    void refusesTheTimesThatASetbackOfAllClocksMakesAmbiguous(int errorSeconds) throws Exception {
        startCluster(1, FeatureVersion.SUPPORTED);
        archive.createBackup(chooseFront());
        writeForSeconds(errorSeconds < 0 ? 120 : 40);
        setAllStorageClocks(errorSeconds);
        writeForSeconds(120);
        setAllStorageClocks(0);
        writeForSeconds(120);

        int refusalCount = 0;
        for (State state : states) {
            RestorePoint point = new RestorePoint.AtTime(state.epochMillis);
            String query = "since=" + Instant.ofEpochMilli(state.epochMillis);
            Throwable refusal = catchThrowable(() -> archive.buildState(point, new ArrayList<>()));
            if (refusal == null) {
                assertRestores(point, state);
                assertThat(archive.readLines(chooseFront(), query)).hasSize(writeCount - state.writeCount);
                continue;
            }
            refusalCount++;
            assertThat(refusal).hasMessageContainingAll("were set back", "--until a cursor");
            String message = catchThrowable(() -> archive.readLines(chooseFront(), query))
                    .getMessage();
            assertThat(message).contains("were set back");
            if (errorSeconds > 0) {
                assertRestores(RestorePoint.parse(message.substring(message.lastIndexOf('=') + 1)), state);
            }
        }
        assertThat(refusalCount).isBetween(6, errorSeconds == 3600 ? 12 : 9);
    }

    @Test
    void refusesEveryEarlierTimeIfTheClocksWereAheadFromTheStart() throws Exception {
        startClusterWithClockError(30);
        writeForSeconds(100);
        setAllStorageClocks(0);
        writeForSeconds(60);

        assertThatThrownBy(() -> assertRestores(states.get(2))).hasMessageContaining("were set back");
        assertRestores(states.getLast());
    }

    @Test
    @ExpectedToFail("The archive cannot tell a forward step of the clocks from an outage")
    void restoresExactlyOrRefusesIfTheClocksWereBehindFromTheStart() throws Exception {
        startClusterWithClockError(-30);
        writeForSeconds(100);
        setAllStorageClocks(0);
        writeForSeconds(20);

        assertRestoresOrRefuses(states.get(1));
    }

    @Test
    @ExpectedToFail("Nothing shows that a majority of the clocks is wrong until they are corrected")
    void restoresExactlyOrRefusesWhileAllClocksAreAhead() throws Exception {
        startClusterWithClockError(30);
        writeForSeconds(100);

        assertRestoresOrRefuses(states.getLast());
    }

    @Test
    void refusesATimeBeforeASnapshotThatASlowClockHasDated() throws Exception {
        startCluster(1, PREVIOUS_RELEASE);
        cluster.runForSeconds(30);
        archive.createBackup(chooseFront(), Duration.ofSeconds(-20));
        recordState();
        writeForSeconds(20);

        RestorePoint point = new RestorePoint.AtTime(states.getFirst().epochMillis - 10_000);
        assertThatThrownBy(() -> archive.buildState(point, new ArrayList<>()))
                .hasMessageContaining("Use an earlier backup");
        assertRestores(states.getFirst());
    }

    @Test
    void seeksAWriteOfAFrontServerThatIsAMinuteAheadBeforeFinalization() throws Exception {
        assertSeeksWriteOfFastFrontServer(Duration.ofSeconds(60));
    }

    @Test
    @ExpectedToFail("Without a commit history, a seek reads only the last 2 minutes before its time")
    void seeksAWriteOfAFrontServerThatIsTenMinutesAheadBeforeFinalization() throws Exception {
        assertSeeksWriteOfFastFrontServer(Duration.ofMinutes(10));
    }

    /** The position of such a write precedes its time as that of a slow write does. The short retention gives frequent marks. */
    private void assertSeeksWriteOfFastFrontServer(Duration clockError) throws IOException {
        startCluster(1, PREVIOUS_RELEASE);
        chooseFront().applySchema(EMPTY_SCHEMA.withFeed(new FeedConfig(120)));
        fronts.getLast().node.setWallClockError(clockError);
        writeValue(fronts.getLast());
        cluster.runForSeconds(40);

        List<SimulatedArchive.Line> lines = archive.readLines(fronts.getFirst(), "cursor=earliest");
        assertThat(archive.readLines(
                        fronts.getFirst(), "since=" + lines.getFirst().time()))
                .isEqualTo(lines);
    }

    private void startClusterWithClockError(int errorSeconds) throws IOException {
        initialClockErrorSeconds = errorSeconds;
        startCluster(1, FeatureVersion.SUPPORTED);
        archive.createBackup(chooseFront());
    }

    private void setAllStorageClocks(int errorSeconds) {
        cluster.storageNodes.forEach(node -> node.setWallClockError(Duration.ofSeconds(errorSeconds)));
        cluster.runForSeconds(2);
    }

    /** Adds a vertex, records the state and runs a new follower every 20 s. */
    private void writeForSeconds(int seconds) throws Exception {
        for (int elapsedSeconds = 0; elapsedSeconds < seconds; elapsedSeconds += 20) {
            writeSlowly(0);
            recordState();
            cluster.runForSeconds(20);
            archive.followUntilCurrent(chooseFront());
        }
    }

    private void assertRestoresOrRefuses(State state) throws Exception {
        try {
            assertRestores(state);
        } catch (CommandException e) {
            assertThat(e).hasMessageContaining("is ambiguous");
        }
    }

    private void assertRestores(State state) throws Exception {
        assertRestores(new RestorePoint.AtTime(state.epochMillis), state);
    }

    private void assertRestores(RestorePoint point, State state) throws Exception {
        assertThat(SimulatedArchive.readValues(archive.buildState(point, new ArrayList<>())))
                .as("%s", state)
                .isEqualTo(state.values);
    }

    @Test
    void restoresACursorOnlyOfItsOwnCluster() throws Exception {
        startCluster(1, FeatureVersion.SUPPORTED);
        archive.createBackup(chooseFront());
        writeValue(chooseFront());
        recordState();
        archive.followUntilCurrent(chooseFront());
        FeedCursor end = archive.findEnd().cursor();

        assertThat(SimulatedArchive.readValues(archive.buildState(new RestorePoint.AtCursor(end), new ArrayList<>())))
                .isEqualTo(values);
        assertThatThrownBy(() -> archive.buildState(
                        new RestorePoint.AtCursor(new FeedCursor(end.epoch() + 1, end.version())), new ArrayList<>()))
                .hasMessageContaining("another cluster");
    }

    @Test
    void seeksAnEarlierTimeAfterTheSourceOfAnIdleSplitIsDeleted() throws IOException {
        startCluster(1, FeatureVersion.SUPPORTED, 20);
        recordState();
        cluster.runForSeconds(2);
        splitPartition();
        writeSlowly(0);
        Front front = fronts.getFirst();
        do {
            cluster.runForSeconds(10);
            front.publishSnapshot();
        } while (!front.view
                .getMap()
                .slots()
                .listPartitions(SlotTable.State.RETIRED)
                .isEmpty());

        assertThat(archive.readLines(front, "since=" + Instant.ofEpochMilli(states.getFirst().epochMillis)))
                .hasSize(1);
    }

    private void startCluster(long seed, VersionRange featureVersions) {
        startCluster(seed, featureVersions, 0);
    }

    private void startCluster(long seed, VersionRange featureVersions, int vertexCount) {
        random = new Random(seed);
        cluster = new IndexCluster(seed, new ClusterShape(3, 2, 2, 3, 2), featureVersions);
        fronts.add(cluster.addFront(false));
        fronts.add(cluster.addFront(false));
        fronts.getFirst().addVertices(vertexCount, id -> id);
        archive = new SimulatedArchive(directory);
        cluster.storageNodes.forEach(node -> node.setWallClockError(Duration.ofSeconds(initialClockErrorSeconds)));
        chooseFront().applySchema(EMPTY_SCHEMA.withFeed(FEED));
        cluster.runForSeconds(2);
    }

    private void runSteps(boolean hasCommitHistory) throws Exception {
        archive.createBackup(chooseFront());
        recordState();
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3 -> changeSchema();
                case 4, 5 -> archive.followUntilCurrent(chooseFront());
                case 6 -> splitPartition();
                case 7 -> restartStorageNode();
                case 8, 9 -> setWrongStorageClock();
                case 10 -> cluster.runForSeconds(random.nextInt(20));
                case 11 -> writeSlowly(hasCommitHistory ? 8 : 0);
                default -> writeValue(chooseFront());
            }
            recordState();
        }
        archive.followUntilCurrent(chooseFront());
    }

    private void recordState() {
        cluster.simulation.runFor(IDLE_PERIOD);
        states.add(new State(cluster.simulation.getEpochMillis(), Map.copyOf(values), schema, writeCount));
        cluster.simulation.runFor(IDLE_PERIOD);
    }

    /** Overwrites or adds a vertex, with a duplicate or with a value of another type if the schema allows that. */
    private void writeValue(Front front) {
        long id = random.nextInt(6);
        Object value = random.nextInt(6) == 0 ? "text" : (Object) random.nextLong(8);
        boolean exists = values.containsKey(id);
        values.put(id, value);
        if (!schema.indexes().stream().allMatch(index -> satisfiesIndex(values, index))) {
            values.put(id, 100 + id);
        }
        front.write(transaction -> {
            if (exists) {
                transaction.setProperty(ElementId.of(id), Front.KEY, Front.toProperties(values.get(id)));
            } else {
                transaction.addVertex(createVertex(id), false);
            }
        });
        writeCount++;
    }

    private void writeSlowly(int seconds) {
        long id = 1_000L + writeCount++;
        values.put(id, id);
        Front front = chooseFront();
        GraphTransaction transaction = front.run(() -> front.transactions.begin(
                GraphTransaction.Mode.WRITE,
                front.getLoop().getNanos() + Duration.ofMinutes(1).toNanos()));
        transaction.addVertex(createVertex(id), false);
        cluster.runForSeconds(seconds);
        assertThat(front.tryCommit(transaction)).isTrue();
    }

    private VertexRecord createVertex(long id) {
        return new VertexRecord(ElementId.of(id), Front.LABEL, Map.of(Front.KEY, Front.toProperties(values.get(id))));
    }

    private void changeSchema() {
        SchemaSpec.Index index = Front.createIndex(Front.KEY, IndexType.LONG, random.nextBoolean());
        schema = new SchemaSpec(
                random.nextBoolean() && satisfiesIndex(values, index) ? List.of(index) : List.of(),
                List.of(),
                random.nextBoolean()
                        ? List.of(new ExpiryRule(ElementType.VERTEX, Front.LABEL, "seen", random.nextInt(1, 3)))
                        : List.of());
        assertThat(chooseFront().applySchema(schema.withFeed(FEED))).isEmpty();
    }

    private static boolean satisfiesIndex(Map<Long, Object> values, SchemaSpec.Index index) {
        return values.values().stream().allMatch(Long.class::isInstance)
                && (!index.unique() || values.values().stream().distinct().count() == values.size());
    }

    private void splitPartition() {
        Front front = chooseFront();
        front.publishSnapshot();
        List<Integer> partitions = front.view.getMap().slots().listServingPartitions();
        SplitMethods.SplitRequest request =
                new SplitMethods.SplitRequest(partitions.get(random.nextInt(partitions.size())), List.of());
        while (!front.run(() -> ClusterOperations.splitPartition(front.view, request, () -> {}))
                .done()) {
            cluster.runForSeconds(1);
        }
    }

    private void restartStorageNode() {
        restartNode(chooseStorageNode(), cluster::startStorageNode);
    }

    private void restartNode(SimulatedNode node, Consumer<SimulatedNode> starter) {
        node.kill();
        cluster.runForSeconds(3);
        starter.accept(node);
        cluster.waitUntilReady();
        cluster.runForSeconds(3);
    }

    /** The pause keeps two wrong clocks out of one round of the majority clock. */
    private void setWrongStorageClock() {
        cluster.storageNodes.forEach(node -> node.setWallClockError(Duration.ZERO));
        cluster.runForSeconds(1);
        chooseStorageNode().setWallClockError(chooseClockError());
    }

    private Duration chooseClockError() {
        return Duration.ofSeconds(List.of(-90_000, -600, -60, 60, 600, 90_000).get(random.nextInt(6)));
    }

    private SimulatedNode chooseStorageNode() {
        return cluster.storageNodes.get(random.nextInt(cluster.storageNodes.size()));
    }

    private Front chooseFront() {
        return fronts.get(random.nextInt(fronts.size()));
    }
}
