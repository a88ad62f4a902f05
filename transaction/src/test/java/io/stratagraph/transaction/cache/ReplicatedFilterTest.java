package io.stratagraph.transaction.cache;

import static io.stratagraph.transaction.cache.CacheFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The choice of replicated filters, and their sets in the cache of one partition. */
class ReplicatedFilterTest {
    private static final List<PropertyFilter> AT_LEAST_90 = createTest(Operator.GTE, 90L);

    /** Two samples select a filter. */
    private final CacheFixture fixture =
            new CacheFixture(new CacheOptions(CacheOptions.Scope.ALL, 1 << 20, 2, 8, 64, Duration.ZERO, 512));

    private final FilterSelector selector = fixture.filters;

    @Test
    void passesEveryValueThatACoveredTestPasses() {
        List<Object> values = List.of(
                0,
                0L,
                0.0,
                -0.0,
                -0.0f,
                0.1,
                0.1f,
                1 << 24,
                (1 << 24) + 1,
                (float) (1 << 24),
                1L << 53,
                (1L << 53) + 1,
                0x1p53,
                Long.MAX_VALUE,
                Long.MIN_VALUE,
                Double.NaN,
                Double.NEGATIVE_INFINITY,
                Double.POSITIVE_INFINITY,
                new BigDecimal("0.1"),
                "a",
                true,
                false);
        List<PropertyFilter> tests = values.stream()
                .flatMap(operand ->
                        List.of(Operator.EQ, Operator.NEQ, Operator.LT, Operator.LTE, Operator.GT, Operator.GTE)
                                .stream()
                                .map(operator -> PropertyFilter.of(KEY, operator, operand)))
                .toList();
        int coveredCount = 0;
        for (PropertyFilter source : tests) {
            ReplicatedFilter filter =
                    ReplicatedFilter.tryCreate(KEY, source.predicates().getFirst());
            for (PropertyFilter test : tests) {
                if (filter != null && filter.covers(List.of(test))) {
                    coveredCount++;
                    assertThat(values.stream().filter(test::testValue))
                            .as("%s under %s", test, filter.test)
                            .allMatch(filter.test::testValue);
                }
            }
        }
        assertThat(coveredCount).isGreaterThan(tests.size());
    }

    @Test
    void selectsTheWidestSampledBound() {
        selector.addSample(createTest(Operator.GT, 95L));
        assertThat(selector.findFilter(createTest(Operator.GT, 95L))).isNull();
        selector.addSample(AT_LEAST_90);

        assertThat(selector.findFilter(createTest(Operator.GT, 90L))).isNotNull();
        assertThat(selector.findFilter(createTest(Operator.GT, 89L))).isNull();
        assertThat(selector.findFilter(createTest(Operator.LT, 95L))).isNull();
    }

    @Test
    void replacesAFilterThatCoversFewOfItsGroupsTests() {
        selectFilter();
        List<PropertyFilter> wider = createTest(Operator.GTE, 80L);
        LongStream.range(0, 5).forEach(_ -> selector.addSample(wider));
        assertThat(selector.findFilter(wider)).isNull();

        selector.endPeriod();
        LongStream.range(0, 2).forEach(_ -> selector.addSample(wider));

        assertThat(selector.findFilter(wider)).isNotNull();
    }

    @Test
    void keepsAnUnusedFilterForALimitedTime() {
        selectFilter();
        LongStream.rangeClosed(0, FilterSelector.MAX_IDLE_PERIOD_COUNT).forEach(_ -> selector.endPeriod());
        assertThat(selector.findFilter(AT_LEAST_90)).isNotNull();

        selector.endPeriod();

        assertThat(selector.hasFilter()).isFalse();
    }

    @Test
    void endsUnusedFiltersWhenNoOtherCanBeSelected() {
        LongStream.range(0, 2 * FilterSelector.MAX_FILTER_COUNT)
                .forEach(number -> selector.addSample(createTest(Operator.EQ, number / 2)));
        selector.endPeriod();
        assertThat(selectFilter()).isNull();

        selector.endPeriod();

        assertThat(selectFilter()).isNotNull();
    }

    @Test
    void doesNotSelectARejectedFilterAgainInTheNextPeriod() {
        selectFilter();
        selector.rejectFilter(selector.listSelected().getFirst());
        selector.endPeriod();

        assertThat(selectFilter()).isNull();
    }

    @Test
    void rejectsOnlyTheVerticesForWhichNoPassingValueWasScannedOrLocked() {
        MatchSet set = fixture.updater.filters.addSet(selectFilter());
        fixture.lock(1, 5, setValue(1, 95L));
        set.addVertex(ElementId.of(2).getHash());
        set.finishScan(10);
        Map<String, List<PropertyValue>> properties = Map.of(
                "other", List.of(PropertyValue.of(0)), KEY, List.of(PropertyValue.of(1), PropertyValue.of(90.0)));
        fixture.lock(2, 11, new Mutation.CreateVertex(new VertexRecord(ElementId.of(3), "account", properties)));
        fixture.lock(3, 11, setValue(4, "x".repeat(4_000)), setValue(5, 89L), new Mutation.DropVertex(ElementId.of(6)));
        fixture.close(20);

        assertThat(LongStream.rangeClosed(1, 7).filter(id -> isRejected(id, 20)))
                .containsExactly(5L, 6L, 7L);
        assertThat(isRejected(7, 9)).as("before the scan").isFalse();
        assertThat(isRejected(7, 21)).as("above the closed timestamp").isFalse();
    }

    @Test
    void hasFewFalsePositivesUntilItIsReplaced() {
        MatchSet set = fixture.updater.filters.addSet(selectFilter());
        LongStream.range(0, 1_000).forEach(id -> set.addVertex(ElementId.of(id).getHash()));
        set.finishScan(10);
        fixture.close(20);
        for (long id = 1_000; !fixture.updater.filters.isOverloaded(set); id++) {
            fixture.lock(id, 11, setValue(id, 95L));
        }
        assertThat(LongStream.range(10_000, 20_000)
                        .filter(id -> isRejected(id, 20))
                        .count())
                .isGreaterThan(9_700);

        fixture.updater.filters.retainSets(_ -> true);

        assertThat(fixture.cache.getMatchSets()).isEmpty();
    }

    private ReplicatedFilter selectFilter() {
        selector.addSample(AT_LEAST_90);
        selector.addSample(AT_LEAST_90);
        return selector.findFilter(AT_LEAST_90);
    }

    /** No row is cached, so only the filter can hit. */
    private boolean isRejected(long id, long timestamp) {
        VertexQuery query = new VertexQuery(List.of(), AT_LEAST_90, true, null);
        return fixture.lookUpRow(ElementId.of(id), query, timestamp).outcome() == Outcome.HIT;
    }

    private static List<PropertyFilter> createTest(Operator operator, Object operand) {
        return List.of(PropertyFilter.of(KEY, operator, operand));
    }

    private static Mutation setValue(long id, Object value) {
        return new Mutation.SetProperty(ElementId.of(id), KEY, List.of(PropertyValue.of(value)));
    }
}
