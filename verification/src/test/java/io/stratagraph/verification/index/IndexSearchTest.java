package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexSearchTest {
    private static final String TAG_KEY = "tag";
    private static final int SHARD_COUNT = 4;
    private static final int VERTEX_COUNT = 1500;
    private static final List<Object> NUMBERS =
            List.of(-1, -0.0, 0, 0.0, 0.1f, 0.1, 1, 1L, 2.5, 3L, Double.NaN, Double.POSITIVE_INFINITY);
    private static final List<Object> TAGS = List.of("", "a", "ab", "abc", "b", "\uD83D\uDE00", "\uFFFD");

    private final IndexCluster cluster = new IndexCluster(3, 2 * SHARD_COUNT, SHARD_COUNT);
    private final Front front = cluster.addFront(false);
    private final Random random = new Random(3);

    @Test
    void answersAsFilterOverAllVerticesDoes() {
        front.applySchema(
                Front.createIndex(KEY, IndexType.DOUBLE, false), Front.createIndex(TAG_KEY, IndexType.STRING, false));
        front.addVertices(VERTEX_COUNT, id -> chooseOne(NUMBERS));
        for (int round = 0; round < 150; round++) {
            changeRandomVertices();
            VertexQuery query = Front.createQuery(Stream.generate(this::createFilter)
                    .limit(1 + random.nextInt(3))
                    .toArray(PropertyFilter[]::new));
            List<VertexRecord> expected =
                    readAll().stream().filter(query::matches).toList();

            assertThat(Front.getIds(front.search(reader -> reader.planSearch(query), Integer.MAX_VALUE)).stream()
                            .sorted())
                    .as("%s", query)
                    .containsExactlyElementsOf(Front.getIds(expected));
            assertOrderedPrefix(query, expected);
        }
    }

    @Test
    void oldSnapshotSeesValuesThatWereReplaced() {
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(100, id -> "old");
        Front writer = cluster.addFront(false);
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.EXISTS, true));

        List<VertexRecord> found = front.read(transaction -> {
            CompletableFuture<Void> replaced = CompletableFuture.allOf(LongStream.range(0, 100)
                    .mapToObj(id -> writer.startSet(id, "new"))
                    .toArray(CompletableFuture<?>[]::new));
            return replaced.thenComposeAsync(
                    ignored -> Front.search(transaction, reader -> reader.planSearch(query), 1000), front.getLoop());
        });

        assertThat(found).hasSize(100).allMatch(vertex -> getValue(vertex).equals("old"));
    }

    @Test
    void limitedSearchVerifiesOnlyWhatItReturns() {
        front.applySchema(Front.createIndex(KEY, IndexType.LONG, false));
        front.addVertices(VERTEX_COUNT, id -> id);
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.GTE, 100));
        List<SimulatedMessage> searches = new ArrayList<>();
        cluster.simulation.getNetwork().addInterceptor(message -> {
            if (message.getMethod().id() == IndexMethods.SEARCH.id() && message.isRequest()) {
                searches.add(message);
            }
            return false;
        });

        long orderedReadCount = front.read(transaction -> Front.search(
                        transaction, reader -> reader.planOrderedSearch(query, new PropertyOrder(KEY, true), true), 50)
                .thenApply(vertices -> transaction.getCounters().getKeyReadCount()));
        for (int round = 0; round < 10; round++) {
            searches.clear();
            assertThat(front.search(reader -> reader.planSearch(query), 50)).hasSize(50);
        }

        assertThat(orderedReadCount).isEqualTo(50);
        assertThat(searches).hasSize(1);
    }

    @Test
    void verifiesFewCandidatesAtATimeIfTheirValuesAreLong() {
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(40, id -> id + "x".repeat(100_000));
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.GT, ""));

        int firstPageSize = front.read(transaction -> transaction
                .getReader()
                .findVertices(transaction.getReader().planSearch(query), 40)
                .thenApply(page -> page.items().size()));

        assertThat(firstPageSize).isBetween(1, 6);
        assertThat(front.search(reader -> reader.planSearch(query), 100)).hasSize(40);
    }

    @Test
    void concurrentSearchesOfAllFrontServersSharePullsAndUseBothReplicas() {
        front.applySchema(Front.STRING_INDEX);
        List<Front> fronts = List.of(front, cluster.addFront(false));
        List<SimulatedNode> replicas = cluster.indexNodes.subList(0, 2);
        // Until the lag of the stable timestamp has settled, it stays in single time slices, each of which prefers one
        // replica.
        for (int round = 0; round < 3; round++) {
            assertSearchesSharePulls(fronts, replicas);
        }
        List<Long> previousSearchCounts = replicas.stream()
                .map(replica -> cluster.getCount(replica, "searches"))
                .toList();

        assertSearchesSharePulls(fronts, replicas);

        assertThat(replicas)
                .allMatch(replica ->
                        cluster.getCount(replica, "searches") - previousSearchCounts.get(replicas.indexOf(replica))
                                > 800);
    }

    private long countPulls(List<SimulatedNode> replicas) {
        return replicas.stream()
                .mapToLong(replica -> cluster.getCount(replica, "pulls"))
                .sum();
    }

    @Test
    void findsAddressesByNetwork() {
        front.applySchema(Front.createIndex(KEY, IndexType.IP, false));
        List<String> addresses =
                List.of("192.0.2.0", "192.0.2.127", "192.0.2.128", "::ffff:192.0.2.9", "2001:db8::1", "2001:DB9::");
        front.addVertices(addresses.size(), id -> addresses.get((int) id));

        assertThat(front.searchTerms("cidr", "192.0.2.0/25")).containsExactly(0L, 1L, 3L);
        assertThat(front.searchTerms("cidr", "::ffff:192.0.2.128/121")).containsExactly(2L);
        assertThat(front.searchTerms("cidr", "0.0.0.0/0")).containsExactly(0L, 1L, 2L, 3L);
        assertThat(front.searchTerms("cidr", "2001:db8::/32")).containsExactly(4L);
        assertThat(front.searchTerms("cidr", "2001:db9:0::0")).containsExactly(5L);
        assertThat(front.find("2001:db9::")).isEmpty();
        assertThatThrownBy(() -> front.searchTerms("cidr", "192.0.2.0/33")).hasMessageContaining("prefixLength=33");
        assertThatThrownBy(() -> front.searchTerms("words", "a")).hasMessageContaining("type: text");
        assertThatThrownBy(() -> front.set(0, "host.example")).hasMessageStartingWith("INVALID_REQUEST");
    }

    @Test
    void findsTextByWordsPrefixAndEditDistance() {
        front.applySchema(Front.createIndex(KEY, IndexType.TEXT, false));
        List<String> streets = List.of("12 Main Street", "Maine Road, MAINZ", "Königstraße 12", "main", "");
        front.addVertices(streets.size(), id -> streets.get((int) id));
        front.set(3, "Main Road", "High Street");

        assertThat(front.searchTerms("words", "STREET main")).containsExactly(0L);
        assertThat(front.searchTerms("words", "12")).containsExactly(0L, 2L);
        assertThat(front.searchTerms("words", "?")).isEmpty();
        assertThat(front.searchTerms("prefix", "Mai")).containsExactly(0L, 1L, 3L);
        assertThat(front.searchTerms("prefix", "road mai")).containsExactly(1L, 3L);
        assertThat(front.searchTerms("fuzzy", "mian")).containsExactly(0L, 3L);
        assertThat(front.searchTerms("fuzzy", "konigstrace")).isEmpty();
        assertThat(front.searchTerms("fuzzy", "konigstrase")).containsExactly(2L);
        assertThat(front.find("12 Main Street")).containsExactly(0L);
        front.assertAllReplicasExact();
    }

    private void assertOrderedPrefix(VertexQuery query, List<VertexRecord> matches) {
        PropertyOrder order = new PropertyOrder(KEY, random.nextBoolean());
        Comparator<Object> ascending = GremlinValues::compareForOrder;
        int limit = 1 + random.nextInt(200);
        List<Object> expected = matches.stream()
                .filter(vertex -> !vertex.getValues(KEY).isEmpty())
                .map(IndexSearchTest::getValue)
                .sorted(order.descending() ? ascending.reversed() : ascending)
                .limit(limit)
                .toList();

        assertThat(front.search(reader -> reader.planOrderedSearch(query, order, true), limit))
                .as("%s by %s", query, order)
                .map(IndexSearchTest::getValue)
                .usingElementComparator(ascending)
                .isEqualTo(expected);
    }

    /** Numbers have one value at most, so that they can order; tags have up to three. */
    private void changeRandomVertices() {
        long[] ids = random.longs(0, VERTEX_COUNT).distinct().limit(30).toArray();
        front.write(transaction -> {
            for (long id : ids) {
                boolean changesTags = random.nextInt(3) > 0;
                Object[] values = Stream.generate(() -> chooseOne(changesTags ? TAGS : NUMBERS))
                        .limit(random.nextInt(changesTags ? 4 : 2))
                        .toArray();
                transaction.setProperty(ElementId.of(id), changesTags ? TAG_KEY : KEY, Front.toProperties(values));
            }
        });
    }

    private PropertyFilter createFilter() {
        boolean filtersTags = random.nextBoolean();
        List<Object> operands = filtersTags ? TAGS : NUMBERS;
        List<ValuePredicate> predicates = new ArrayList<>();
        for (int remaining = 1 + random.nextInt(2); remaining > 0; remaining--) {
            Operator operator = chooseOne(List.of(Operator.values()));
            predicates.add(new ValuePredicate(
                    operator,
                    switch (operator) {
                        case WITHIN, WITHOUT -> List.of(chooseOne(operands), chooseOne(operands), chooseOne(TAGS));
                        case STARTING_WITH -> chooseOne(TAGS);
                        default -> chooseOne(operands);
                    }));
        }
        return new PropertyFilter(filtersTags ? TAG_KEY : KEY, predicates);
    }

    private List<VertexRecord> readAll() {
        List<ElementId> ids =
                LongStream.range(0, VERTEX_COUNT).mapToObj(ElementId::of).toList();
        return front.read(transaction -> transaction.getReader().readVertices(ids, VertexQuery.WHOLE)).stream()
                .filter(Objects::nonNull)
                .toList();
    }

    private <T> T chooseOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static Object getValue(VertexRecord vertex) {
        return vertex.getValues(KEY).getFirst().value();
    }

    private void assertSearchesSharePulls(List<Front> fronts, List<SimulatedNode> replicas) {
        long previousPullCount = countPulls(replicas);
        for (int index = 0; index < 2_000; index++) {
            fronts.get(index % 2).startFind("absent");
            cluster.simulation.runFor(Duration.ofNanos(250_000));
        }
        // In 500 ms, a replica that served without a break would pull its two partitions every 3 ms.
        assertThat(countPulls(replicas) - previousPullCount).isLessThan(450);
    }
}
