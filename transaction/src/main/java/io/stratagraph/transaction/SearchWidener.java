package io.stratagraph.transaction;

import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.model.query.TermFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.protocol.transaction.PrepareRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replaces search conditions by fewer and smaller ones that conflict with at least the same writes. Every partition gets a copy of them. */
final class SearchWidener {
    /** A leader tests each pending write against each condition. */
    static final int MAX_CONDITION_COUNT = 64;

    /** Each of a search's first filters costs one pass over all searches. */
    private static final int MAX_MERGED_FILTER_COUNT = 4;

    private static final int MAX_TOTAL_BYTES = 4 << 20;
    private static final int MIN_PARTITION_BYTES = 16 << 10;

    private static final List<UnaryOperator<List<SearchCondition>>> STEPS = List.of(
            SearchWidener::mergeEqualities,
            searches -> mapDistinct(searches, SearchWidener::removeOperands),
            searches -> mapDistinct(searches, search -> removeFilters(search, search.labels())),
            searches -> mapDistinct(searches, search -> removeFilters(search, List.of())));

    private SearchWidener() {}

    static List<SearchCondition> widenToFit(List<SearchCondition> searches, int partitionCount) {
        int maxBytes = Math.max(MIN_PARTITION_BYTES, MAX_TOTAL_BYTES / partitionCount);
        List<SearchCondition> widened = searches;
        for (int index = 0; index < STEPS.size() && exceedsLimits(widened, maxBytes); index++) {
            widened = STEPS.get(index).apply(widened);
        }
        return widened;
    }

    /**
     * Merges the searches that differ only in the operands of one {@code eq} or {@code within}. The result conflicts with the same writes,
     * and a leader tests a written value against all operands in one step.
     */
    static List<SearchCondition> mergeExactly(List<SearchCondition> searches) {
        List<SearchCondition> merged = searches;
        int maxFilterCount = searches.stream()
                .mapToInt(search -> search.filters().size())
                .max()
                .orElse(0);
        for (int index = 0; index < Math.min(maxFilterCount, MAX_MERGED_FILTER_COUNT) && merged.size() > 1; index++) {
            merged = mergeOperands(merged, index);
        }
        return merged;
    }

    private static List<SearchCondition> mergeOperands(List<SearchCondition> searches, int filterIndex) {
        List<SearchCondition> merged = new ArrayList<>();
        Map<SearchCondition, List<SearchCondition>> searchesByShape = new LinkedHashMap<>();
        for (SearchCondition search : searches) {
            List<ValuePredicate> predicates = filterIndex < search.filters().size()
                    ? search.filters().get(filterIndex).predicates()
                    : List.of();
            if (predicates.size() == 1 && UniqueLookups.testsEquality(predicates.getFirst())) {
                searchesByShape
                        .computeIfAbsent(replaceOperands(search, filterIndex, List.of()), _ -> new ArrayList<>())
                        .add(search);
            } else {
                merged.add(search);
            }
        }
        for (List<SearchCondition> group : searchesByShape.values()) {
            List<Object> operands = new ArrayList<>();
            group.forEach(search -> operands.addAll(UniqueLookups.getOperands(
                    search.filters().get(filterIndex).predicates().getFirst())));
            merged.add(group.size() == 1 ? group.getFirst() : replaceOperands(group.getFirst(), filterIndex, operands));
        }
        return merged;
    }

    private static SearchCondition replaceOperands(SearchCondition search, int filterIndex, List<Object> operands) {
        List<PropertyFilter> filters = new ArrayList<>(search.filters());
        filters.set(filterIndex, PropertyFilter.of(filters.get(filterIndex).key(), Operator.WITHIN, operands));
        return new SearchCondition(
                search.findsEdges(),
                search.labels(),
                filters,
                search.bound(),
                search.termFilter(),
                search.testsEveryKey());
    }

    private static boolean exceedsLimits(List<SearchCondition> searches, int maxBytes) {
        long byteCount = 0;
        for (int index = 0; index < Math.min(searches.size(), MAX_CONDITION_COUNT) && byteCount <= maxBytes; index++) {
            byteCount += PrepareRecord.SEARCHES_CODEC.toBytes(List.of(searches.get(index))).length;
        }
        return searches.size() > MAX_CONDITION_COUNT || byteCount > maxBytes;
    }

    /** Merges the searches that differ only in the operands of {@code eq} and {@code within}, as those of a batch of upserts do. */
    private static List<SearchCondition> mergeEqualities(List<SearchCondition> searches) {
        Map<SearchCondition, Map<String, Set<Object>>> operandsByShape = new LinkedHashMap<>();
        for (SearchCondition search : searches) {
            Map<String, Set<Object>> operandsByKey =
                    operandsByShape.computeIfAbsent(replaceEqualities(search, _ -> List.of()), _ -> new HashMap<>());
            for (PropertyFilter filter : search.filters()) {
                Set<Object> operands = operandsByKey.computeIfAbsent(filter.key(), _ -> new LinkedHashSet<>());
                filter.predicates().stream()
                        .filter(UniqueLookups::testsEquality)
                        .forEach(predicate -> operands.addAll(UniqueLookups.getOperands(predicate)));
            }
        }
        return operandsByShape.entrySet().stream()
                .map(shape -> replaceEqualities(
                        shape.getKey(), key -> new ArrayList<>(shape.getValue().getOrDefault(key, Set.of()))))
                .toList();
    }

    private static SearchCondition replaceEqualities(
            SearchCondition search, Function<String, List<Object>> operandsOfKey) {
        return replaceFilters(
                search,
                search.termFilter(),
                search.filters().stream()
                        .map(filter -> new PropertyFilter(
                                filter.key(),
                                filter.predicates().stream()
                                        .map(predicate -> UniqueLookups.testsEquality(predicate)
                                                ? new ValuePredicate(Operator.WITHIN, operandsOfKey.apply(filter.key()))
                                                : predicate)
                                        .toList())));
    }

    private static SearchCondition removeOperands(SearchCondition search) {
        return replaceFilters(
                search,
                null,
                search.filters().stream().map(filter -> PropertyFilter.of(filter.key(), Operator.EXISTS, true)));
    }

    /** A stored vertex matches the result already, and is no hit with a read condition, so every write of its properties must conflict. */
    private static SearchCondition removeFilters(SearchCondition search, List<String> labels) {
        return new SearchCondition(search.findsEdges(), labels, List.of(), null, null, true);
    }

    private static SearchCondition replaceFilters(
            SearchCondition search, @Nullable TermFilter termFilter, Stream<PropertyFilter> filters) {
        return new SearchCondition(
                search.findsEdges(),
                search.labels(),
                filters.distinct().toList(),
                null,
                termFilter,
                search.testsEveryKey());
    }

    private static List<SearchCondition> mapDistinct(
            List<SearchCondition> searches, UnaryOperator<SearchCondition> function) {
        return searches.stream().map(function).distinct().toList();
    }
}
