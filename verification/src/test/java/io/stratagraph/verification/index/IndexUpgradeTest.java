package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.WriteOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes in the key format of release 0.1.0 give right answers and stay unique before, during and after their rebuild. */
@Tag("slow")
class IndexUpgradeTest {
    private static final int SPELLING_COUNT = 4;

    private final IndexCluster cluster = new IndexCluster(5, 4, 2);
    private final Front front = cluster.addFront(false);
    private final Random random = new Random(5);

    @ParameterizedTest
    @CsvSource({"DATETIME, false", "DATETIME, true", "DOUBLE, false", "DOUBLE, true"})
    void answersAsFilterDoesAtEveryStage(IndexType type, boolean unique) {
        front.installLiteralSchema(Front.createIndex(KEY, type, unique));
        List<Object> values = IntStream.range(0, 10 * SPELLING_COUNT)
                .mapToObj(id -> spellValue(type, id % 10 - 5, id / 10))
                .toList();
        addStoredValues(front, values);
        assertSearchesMatch(values);

        front.run(() -> front.view.callMetadataLeader(
                MetadataProtocol.SET_SCHEMA, front.view.getMap().schema().upgradeKeyFormats()));
        assertSearchesMatch(values);

        finishUpgrade();
        assertSearchesMatch(values);
    }

    @Test
    void keepsADroppingIndexUntilItsReplacementOnAllLabelsIsReady() {
        SchemaSpec.Index text = Front.createIndex("description", IndexType.TEXT, false);
        front.installLiteralSchema(Front.createIndex(KEY, IndexType.STRING, true), text);
        front.addVertices(2, id -> "value" + id);
        SchemaSpec.Index onAllLabels = new SchemaSpec.Index("", KEY, IndexType.STRING, true);
        front.run(() -> new SchemaStore(front.view)
                .apply(new SchemaSpec(List.of(onAllLabels, text), List.of()), ApplyOptions.ALLOW_DROP));

        front.startUpgrader();
        cluster.runForSeconds(10);

        assertThatThrownBy(() -> front.set(0, "value1")).hasMessageStartingWith("CONSTRAINT_VIOLATION");
        assertThat(front.applySchema(onAllLabels, text)).isEmpty();
        cluster.simulation.runUntil(front::isUpgraded);
    }

    @Test
    void findsFoldedWordsBeforeAndAfterRebuild() {
        front.installLiteralSchema(Front.createIndex(KEY, IndexType.TEXT, false));
        addStoredValues(front, List.of("Hauptstraße 5", "上海市", "Hauptstrasse 7"));
        front.set(2, "Hauptstrasse 7", "HAUPTSTRASSE 9");
        Runnable assertMatches = () -> {
            assertThat(front.searchTerms("words", "HAUPTSTRASSE")).containsExactly(0L, 2L);
            assertThat(front.searchTerms("prefix", "5 hauptstrass")).containsExactly(0L);
            assertThat(front.searchTerms("fuzzy", "hautpstrase")).containsExactly(0L, 2L);
            assertThat(front.searchTerms("words", "上海")).containsExactly(1L);
            assertThat(front.searchTerms("words", "海上")).isEmpty();
        };

        assertMatches.run();
        finishUpgrade();
        assertMatches.run();
    }

    @Test
    void refusesWordSearchOfLargeIndexUntilItIsRebuilt() {
        front.installLiteralSchema(Front.createIndex(KEY, IndexType.TEXT, false));
        front.addVertices(101, _ -> "");
        for (int id = 0; id < 101; id++) {
            String street = " Straße" + id;
            front.set(
                    id,
                    IntStream.range(0, 1000).mapToObj(number -> number + street).toArray());
        }

        assertThatThrownBy(() -> front.searchTerms("words", "strasse7"))
                .hasMessageStartingWith("RETRYABLE")
                .hasMessageContaining("is being rebuilt");
        finishUpgrade();
        assertThat(front.searchTerms("words", "strasse7")).containsExactly(7L);
    }

    @ParameterizedTest
    @EnumSource(names = {"DATETIME", "DOUBLE", "IP"})
    void admitsOneOfConcurrentSpellingsBeforeRebuildStarts(IndexType type) {
        front.installLiteralSchema(Front.createIndex(KEY, type, true));
        front.addVertices(SPELLING_COUNT, id -> spellValue(type, (int) id + 1, 0));
        List<Front> writers = Stream.generate(() -> cluster.addFront(false))
                .limit(SPELLING_COUNT)
                .toList();

        List<CompletableFuture<String>> outcomes = IntStream.range(0, SPELLING_COUNT)
                .mapToObj(id -> describeOutcome(writers.get(id).startSet(id, spellValue(type, 0, id))))
                .toList();

        assertThat(cluster.simulation.await(Futures.collectAll(outcomes)))
                .containsOnlyOnce("committed")
                .containsOnly("committed", "CONSTRAINT_VIOLATION");
    }

    @Test
    void writeThatFoundNoOwnerConflictsWithNewOwnerInAnotherSpelling() {
        front.installLiteralSchema(Front.createIndex(KEY, IndexType.DATETIME, true));
        front.addVertices(2, id -> spellValue(IndexType.DATETIME, (int) id, 0));
        Front writer = cluster.addFront(false);
        VertexQuery query =
                Front.createQuery(PropertyFilter.of(KEY, Operator.EQ, spellValue(IndexType.DATETIME, 7, 0)));
        List<Integer> ownerCounts = new ArrayList<>();

        cluster.simulation.await(front.startTransaction(transaction -> Front.search(
                        transaction, reader -> reader.planSearch(query), 10)
                .thenCompose(owners -> {
                    ownerCounts.add(owners.size());
                    transaction.setProperty(ElementId.of(0), "other", Front.toProperties(owners.size()));
                    return owners.isEmpty()
                            ? writer.startSet(1, spellValue(IndexType.DATETIME, 7, 1))
                                    .thenRunAsync(() -> {}, front.getLoop())
                            : CompletableFuture.<Void>completedFuture(null);
                })));

        assertThat(ownerCounts).containsExactly(0, 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"DATETIME", "DOUBLE", "IP"})
    void keepsAndReportsVerticesWhoseValuesBecameEqual(IndexType type) {
        front.installLiteralSchema(Front.createIndex(KEY, type, true));
        addStoredValues(front, List.of(spellValue(type, 0, 0), spellValue(type, 0, 1), spellValue(type, 1, 0)));
        assertThat(front.listNotices()).singleElement().asString().contains("card.value is being rebuilt");

        finishUpgrade();

        assertThat(front.listNotices()).singleElement().asString().contains("card.value", "[0, 1]");
        front.set(1, spellValue(type, 0, 1));
        assertRefused(2, spellValue(type, 0, 2));
        front.write(transaction -> transaction.dropVertex(ElementId.of(0)));
        assertThat(front.listNotices()).isEmpty();
        assertThat(front.find(spellValue(type, 0, 1))).containsExactly(1L);
        assertRefused(2, spellValue(type, 0, 0));
        front.set(1);
        front.set(2, spellValue(type, 0, 0));
    }

    @Test
    void removesCopiesOfValuesOnceTheyAreNotNeeded() {
        front.installLiteralSchema(Front.createIndex(KEY, IndexType.IP, true));
        addStoredValues(
                front,
                IntStream.range(0, 4)
                        .mapToObj(id -> spellValue(IndexType.IP, id / 2, id % 2))
                        .toList());
        finishUpgrade();
        assertThat(listAuxiliaryClaims()).contains(ClaimKey.forDuplicateEntry(1, 0), ClaimKey.forDuplicateEntry(1, 1));

        front.write(transaction -> transaction.dropVertex(ElementId.of(0)));
        cluster.runForSeconds(60);

        assertThat(listAuxiliaryClaims()).containsExactly(ClaimKey.forDuplicateEntry(1, 1));
        assertThat(front.listNotices()).singleElement().asString().contains("[2, 3]");
        front.set(3);
        cluster.runForSeconds(60);
        assertThat(listAuxiliaryClaims()).isEmpty();
    }

    private List<ClaimKey> listAuxiliaryClaims() {
        return Stream.of(
                        ClaimKey.forRebuildCursor(1),
                        ClaimKey.forDuplicateEntry(1, 0),
                        ClaimKey.forDuplicateEntry(1, 1))
                .filter(key ->
                        front.read(transaction -> transaction.getSnapshot().readClaims(List.of(key)))
                                        .getFirst()
                                        .length
                                > 0)
                .toList();
    }

    @Test
    void listsNoticesWhileStorageDoesNotRespond() {
        front.installLiteralSchema(Front.createIndex(KEY, IndexType.IP, true));
        front.run(front.view::getTimestamp);
        cluster.hold(StorageMethods.READ_BATCH, _ -> true);
        cluster.hold(StorageMethods.READ, _ -> true);
        long startNanos = cluster.simulation.getNanos();

        assertThat(front.listNotices()).hasSize(2).last().asString().contains("were not checked");
        assertThat(Duration.ofNanos(cluster.simulation.getNanos() - startNanos)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void upgradesUnaffectedIndexWithoutRebuild() {
        front.installLiteralSchema(Front.createIndex(KEY, IndexType.LONG, true));
        front.addVertices(2, id -> id);

        finishUpgrade();

        assertThat(front.view.getMap().schema().nextIndexId()).isOne();
        assertRefused(1, -0.0);
        front.set(0, -0.0);
        assertThat(front.find(0)).containsExactly(0L);
        front.assertAllReplicasExact();
    }

    @Test
    void otherFrontServerContinuesAtStoredCursor() {
        front.installLiteralSchema(Front.createIndex(KEY, IndexType.DOUBLE, true));
        front.addVertices(4000, id -> id + 0.5);
        Front first = cluster.addFront(false);
        first.startUpgrader();
        cluster.simulation.runUntil(() -> first.getCommitCount() == 3);
        first.node.kill();
        long previousCommitCount = front.getCommitCount();

        finishUpgrade();

        assertThat(front.getCommitCount() - previousCommitCount).isOne();
        assertRefused(0, 1.5);
        assertRefused(0, 3999.5);
    }

    @Test
    void schemaApplyNeitherWaitsForRebuildNorCancelsIt() {
        SchemaSpec.Index index = Front.createIndex(KEY, IndexType.DOUBLE, true);
        front.installLiteralSchema(index);
        addStoredValues(front, List.of(0.0, -0.0));
        front.run(() -> front.view.callMetadataLeader(
                MetadataProtocol.SET_SCHEMA, front.view.getMap().schema().upgradeKeyFormats()));

        assertThat(front.applySchema(index, Front.createIndex("other", IndexType.LONG, true)))
                .isEmpty();

        Schema schema = front.view.getMap().schema();
        assertThat(schema.indexes()).filteredOn(schema::isRebuild).hasSize(1);
        finishUpgrade();
        assertThat(front.find(0)).containsExactlyInAnyOrder(0L, 1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void givesNoValueAFurtherOwnerUnderWritesAndCrashes(int seed) {
        IndexType type = seed % 2 == 0 ? IndexType.DATETIME : IndexType.IP;
        int valueCount = 2500;
        Random draws = new Random(seed);
        IndexCluster seeded = new IndexCluster(seed, 4, 2);
        Front client = seeded.addFront(false);
        client.installLiteralSchema(Front.createIndex(KEY, type, true));
        // Writers change only the vertices below 100, and the last one is a duplicate of vertex 2,000.
        addStoredValues(
                client,
                IntStream.rangeClosed(0, valueCount)
                        .mapToObj(id -> id < valueCount ? spellValue(type, id, 0) : spellValue(type, 2000, 1))
                        .toList());
        List<Front> writers = List.of(client, seeded.addFront(false));
        List<Front> upgraders =
                Stream.generate(() -> seeded.addFront(false)).limit(3).toList();
        upgraders.forEach(upgrader -> seeded.simulation.schedule(draws.nextLong(100_000_000), upgrader::startUpgrader));
        upgraders.stream()
                .skip(1)
                .forEach(upgrader ->
                        seeded.simulation.schedule(draws.nextLong(100_000_000, 600_000_000), upgrader.node::kill));
        List<CompletableFuture<String>> outcomes = new ArrayList<>();

        while (!client.isUpgraded()) {
            assertThat(outcomes.size()).isLessThan(20_000);
            int number = draws.nextBoolean() ? draws.nextInt(valueCount) : valueCount + outcomes.size();
            writers.forEach(writer -> outcomes.add(describeOutcome(
                    writer.startSet(draws.nextInt(100), spellValue(type, number, draws.nextInt(SPELLING_COUNT))))));
            seeded.simulation.runFor(Duration.ofMillis(draws.nextInt(1, 8)));
            if (draws.nextInt(8) == 0) {
                assertThat(listSharingVertices(client)).containsExactly(List.of(2000L, (long) valueCount));
            }
        }

        assertThat(seeded.simulation.await(Futures.collectAll(outcomes)))
                .containsOnly("committed", "CONSTRAINT_VIOLATION");
        assertThat(listSharingVertices(client)).containsExactly(List.of(2000L, (long) valueCount));
        assertThat(client.listNotices()).singleElement().asString().contains("value: [2000, 2500].");
        List<VertexRecord> vertices = readAll(client);
        VertexQuery byClaims = Front.createQuery(PropertyFilter.of(
                KEY,
                Operator.WITHIN,
                vertices.stream().map(IndexUpgradeTest::getValue).toList()));
        assertThat(client.search(reader -> reader.planSearch(byClaims), Integer.MAX_VALUE))
                .hasSameSizeAs(vertices);
        client.assertAllReplicasExact();
    }

    /** Returns one of {@link #SPELLING_COUNT} forms of the value with {@code number}. */
    private static Object spellValue(IndexType type, int number, int spelling) {
        Instant instant = Instant.ofEpochMilli(number);
        return switch (type) {
            case DATETIME -> spelling == 1 ? Date.from(instant) : instant.atOffset(ZoneOffset.ofHours(spelling));
            case DOUBLE ->
                List.<Object>of((double) number, -(0.0 - number), number, -(0f - number))
                        .get(spelling);
            default ->
                List.of("2001:db8::%x", "2001:DB8::%X", "2001:db8:0::%x", "2001:0db8::%04x")
                        .get(spelling)
                        .formatted(number);
        };
    }

    /** Adds a vertex per value, as release 0.1.0 did also for equal ones. */
    private static void addStoredValues(Front writer, List<Object> values) {
        writer.write(WriteOptions.DEFAULT.withDuplicates(WriteOptions.Duplicates.KEEP), transaction -> {
            for (int id = 0; id < values.size(); id++) {
                transaction.addVertex(
                        new VertexRecord(
                                ElementId.of(id), Front.LABEL, Map.of(KEY, Front.toProperties(values.get(id)))),
                        false);
            }
        });
    }

    private void finishUpgrade() {
        front.startUpgrader();
        cluster.simulation.runUntil(front::isUpgraded);
        front.assertAllReplicasExact();
    }

    private void assertRefused(long id, Object value) {
        assertThatThrownBy(() -> front.set(id, value)).hasMessageStartingWith("CONSTRAINT_VIOLATION");
    }

    private void assertSearchesMatch(List<Object> values) {
        for (Object operand : values) {
            for (Operator operator :
                    List.of(Operator.EQ, Operator.NEQ, Operator.LT, Operator.LTE, Operator.GT, Operator.GTE)) {
                PropertyFilter filter = PropertyFilter.of(KEY, operator, operand);
                VertexQuery query = Front.createQuery(filter);
                PropertyOrder order = new PropertyOrder(KEY, random.nextBoolean());
                List<Object> expected = values.stream()
                        .filter(filter::testValue)
                        .sorted(order.createValueComparator())
                        .toList();

                assertThat(front.search(reader -> reader.planSearch(query), Integer.MAX_VALUE))
                        .as("%s", filter)
                        .map(IndexUpgradeTest::getValue)
                        .containsExactlyInAnyOrderElementsOf(expected);
                if (operator != Operator.EQ) {
                    int limit = 1 + random.nextInt(values.size());
                    assertThat(front.search(reader -> reader.planOrderedSearch(query, order, true), limit))
                            .as("%s by %s", filter, order)
                            .map(IndexUpgradeTest::getValue)
                            .usingElementComparator(GremlinValues::compareForOrder)
                            .isEqualTo(expected.stream().limit(limit).toList());
                }
            }
        }
    }

    private static List<List<Long>> listSharingVertices(Front reader) {
        IndexDefinition index =
                reader.view.getMap().schema().indexes().getFirst().withCurrentKeyFormat();
        return readAll(reader).stream()
                .collect(Collectors.groupingBy(vertex -> index.findClaimKey(getValue(vertex))))
                .values()
                .stream()
                .filter(group -> group.size() > 1)
                .map(group -> Front.getIds(group).stream().sorted().toList())
                .toList();
    }

    private static List<VertexRecord> readAll(Front source) {
        return source.search(reader -> reader.planSearch(Front.createQuery()), Integer.MAX_VALUE);
    }

    private static CompletableFuture<String> describeOutcome(CompletableFuture<Void> write) {
        return write.handle((_, error) -> error == null
                ? "committed"
                : ((StratagraphException) Futures.unwrap(error)).getCode().name());
    }

    private static Object getValue(VertexRecord vertex) {
        return vertex.getValues(KEY).getFirst().value();
    }
}
