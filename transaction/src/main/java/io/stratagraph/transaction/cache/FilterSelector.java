package io.stratagraph.transaction.cache;

import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link ReplicatedFilter}s from samples of the lanes' tests. A group of tests gets a filter once it has enough samples, with
 * the widest of their bounds. It loses the filter after a period in which that covered less than half of them, or after many
 * periods with few samples. Performs no I/O.
 */
final class FilterSelector {
    static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** A filter of a large graph takes minutes to load, so it outlasts a pause in the traffic. */
    static final int MAX_IDLE_PERIOD_COUNT = 30;

    static final int MAX_FILTER_COUNT = 8;

    private static final int MAX_GROUP_COUNT = 256;
    private static final int TESTS_PER_REQUIRED_SAMPLE = 256;

    /** A group whose filter many vertices pass gets no other one for this many periods. */
    private static final int REJECTION_PERIOD_COUNT = 10;

    /** The scans may fall this many samples behind. */
    private static final int MAX_SCAN_CREDIT = 16;

    /** The demand for the tests of one group in the current period. */
    static final class Demand {
        ReplicatedFilter filter;

        /** The pages that scans may read: one for each covered sample, so that they examine no more vertices than the lanes test. */
        int scanCredit;

        private boolean isSelected;
        private int rejectionPeriodCount;
        private int idlePeriodCount;
        private int coveredCount;
        private int uncoveredCount;

        private Demand(ReplicatedFilter filter) {
            this.filter = filter;
        }
    }

    private final int minSampleCount;

    /** The least recently sampled first. */
    private final Map<ReplicatedFilter.Group, Demand> demands = new LinkedHashMap<>(16, 0.75f, true);

    private List<Demand> selected = List.of();
    private volatile ReplicatedFilter[] filters = new ReplicatedFilter[0];

    FilterSelector(CacheOptions options) {
        this.minSampleCount = Math.ceilDiv(options.testsPerSample(), TESTS_PER_REQUIRED_SAMPLE);
    }

    /** Returns a filter that covers {@code tests}, or null. Thread-safe. */
    @Nullable
    ReplicatedFilter findFilter(List<PropertyFilter> tests) {
        for (ReplicatedFilter filter : filters) {
            if (filter.covers(tests)) {
                return filter;
            }
        }
        return null;
    }

    /** Thread-safe. */
    boolean hasFilter() {
        return filters.length > 0;
    }

    boolean isSelected(ReplicatedFilter filter) {
        return Arrays.asList(filters).contains(filter);
    }

    List<Demand> listSelected() {
        return selected;
    }

    /** Records that a read had {@code tests}, which stand for {@link CacheOptions#testsPerSample} tested vertices. */
    void addSample(List<PropertyFilter> tests) {
        ReplicatedFilter used = findFilter(tests);
        if (used != null) {
            countSample(used, tests);
            return;
        }
        for (PropertyFilter test : tests) {
            for (ValuePredicate predicate : test.predicates()) {
                ReplicatedFilter candidate = ReplicatedFilter.tryCreate(test.key(), predicate);
                if (candidate != null) {
                    countSample(candidate, tests);
                }
            }
        }
    }

    /** Ends the filter of {@code demand}, which too many vertices pass. */
    void rejectFilter(Demand demand) {
        demand.isSelected = false;
        demand.rejectionPeriodCount = REJECTION_PERIOD_COUNT;
        publishFilters();
    }

    /** Must be called every {@link #PERIOD_NANOS}. */
    void endPeriod() {
        demands.values()
                .removeIf(demand -> demand.isSelected ? isObsolete(demand) : --demand.rejectionPeriodCount <= 0);
        for (Demand demand : demands.values()) {
            demand.idlePeriodCount = demand.coveredCount < minSampleCount ? demand.idlePeriodCount + 1 : 0;
            demand.coveredCount = 0;
            demand.uncoveredCount = 0;
        }
        publishFilters();
    }

    private boolean isObsolete(Demand demand) {
        boolean mayStayIdle = demand.idlePeriodCount < MAX_IDLE_PERIOD_COUNT && selected.size() < MAX_FILTER_COUNT;
        return (demand.uncoveredCount >= minSampleCount && demand.uncoveredCount > demand.coveredCount)
                || (demand.coveredCount < minSampleCount && !mayStayIdle);
    }

    private void countSample(ReplicatedFilter candidate, List<PropertyFilter> tests) {
        Demand demand = demands.computeIfAbsent(candidate.getGroup(), _ -> new Demand(candidate));
        if (demands.size() > MAX_GROUP_COUNT) {
            demands.values().stream()
                    .filter(other -> !other.isSelected)
                    .findFirst()
                    .ifPresent(demands.values()::remove);
        }
        if (!demand.filter.covers(tests)) {
            if (demand.isSelected) {
                demand.uncoveredCount++;
                return;
            }
            demand.filter = candidate;
        }
        demand.coveredCount++;
        demand.scanCredit = Math.min(MAX_SCAN_CREDIT, demand.scanCredit + 1);
        if (!demand.isSelected
                && demand.rejectionPeriodCount == 0
                && demand.coveredCount >= minSampleCount
                && selected.size() < MAX_FILTER_COUNT) {
            demand.isSelected = true;
            publishFilters();
        }
    }

    private void publishFilters() {
        selected = demands.values().stream().filter(demand -> demand.isSelected).toList();
        filters = selected.stream().map(demand -> demand.filter).toArray(ReplicatedFilter[]::new);
    }
}
