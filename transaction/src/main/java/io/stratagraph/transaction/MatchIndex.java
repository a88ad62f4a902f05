package io.stratagraph.transaction;

import io.stratagraph.model.Slots;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.value.CanonicalValues;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The searches of one transaction for one kind of element, and the claims of a new element that they could have found.
 * Performs no I/O.
 *
 * <p>The <em>match</em> of a search is the properties that it tests with {@code eq} or {@code within}. The claim hashes
 * the new element's values of them, so it does not depend on the order of the conditions, on other conditions, on the
 * label or on the other members of {@code within}. A search without such a property claims the element's label.
 */
final class MatchIndex {
    /** Bounds the combinations of values that one element with multi-properties claims for one search. */
    private static final int MAX_COMBINATION_COUNT = 100_000;

    private record Match(List<String> labels, Set<String> keys) {}

    private record UnkeyedSearch(List<String> labels, List<PropertyFilter> filters) {}

    private final String elementKind;
    private final Set<String> testedKeys = new HashSet<>();
    private final Map<Long, Set<Match>> matchesByPairHash = new HashMap<>();
    private final Set<UnkeyedSearch> unkeyedSearches = new LinkedHashSet<>();

    /** {@code elementKind} keeps the claims of vertices and edges apart. */
    MatchIndex(String elementKind) {
        this.elementKind = elementKind;
    }

    /** Adds a search for the elements that have one of {@code labels}, or any if that is empty, and pass {@code filters}. */
    void addSearch(List<String> labels, List<PropertyFilter> filters) {
        Set<String> keys = new HashSet<>();
        List<Long> pairHashes = new ArrayList<>();
        for (PropertyFilter filter : filters) {
            for (ValuePredicate predicate : filter.predicates()) {
                for (Object value : listAcceptedValues(predicate)) {
                    keys.add(filter.key());
                    pairHashes.add(hashPair(filter.key(), value));
                }
            }
        }
        if (keys.isEmpty()) {
            unkeyedSearches.add(new UnkeyedSearch(labels, filters));
        }
        testedKeys.addAll(keys);
        Match match = new Match(labels, keys);
        pairHashes.forEach(hash -> matchesByPairHash
                .computeIfAbsent(hash, _ -> new LinkedHashSet<>())
                .add(match));
    }

    /** Passes the claims of a new element to {@code sink}. {@code valuesOfKey} is empty for a key outside {@code keys}. */
    void collectClaims(
            String label, Set<String> keys, Function<String, List<Object>> valuesOfKey, Consumer<ClaimKey> sink) {
        Map<Match, Map<String, Set<Long>>> pairHashesByMatch = new LinkedHashMap<>();
        for (String key : keys) {
            for (Object value : testedKeys.contains(key) ? valuesOfKey.apply(key) : List.of()) {
                long pairHash = hashPair(key, value);
                for (Match match : matchesByPairHash.getOrDefault(pairHash, Set.of())) {
                    pairHashesByMatch
                            .computeIfAbsent(match, _ -> new LinkedHashMap<>())
                            .computeIfAbsent(key, _ -> new LinkedHashSet<>())
                            .add(pairHash);
                }
            }
        }
        pairHashesByMatch.forEach((match, pairHashesByKey) -> {
            if (acceptsLabel(match.labels(), label)
                    && pairHashesByKey.size() == match.keys().size()) {
                combineHashes(pairHashesByKey.values()).forEach(hash -> sink.accept(ClaimKey.forMatch(hash)));
            }
        });
        for (UnkeyedSearch search : unkeyedSearches) {
            if (acceptsLabel(search.labels(), label)
                    && search.filters().stream()
                            .allMatch(filter ->
                                    valuesOfKey.apply(filter.key()).stream().anyMatch(filter::testValue))) {
                // No property has an empty key.
                sink.accept(ClaimKey.forMatch(hashPair("", label)));
                return;
            }
        }
    }

    private static boolean acceptsLabel(List<String> labels, String label) {
        return labels.isEmpty() || labels.contains(label);
    }

    private static Collection<?> listAcceptedValues(ValuePredicate predicate) {
        if (predicate.operator() == Operator.WITHIN) {
            return (Collection<?>) predicate.operand();
        }
        return predicate.operator() == Operator.EQ ? List.of(predicate.operand()) : List.of();
    }

    /** Returns the sum of each combination of one hash per key. */
    private static List<Long> combineHashes(Collection<Set<Long>> pairHashesOfKeys) {
        List<Long> sums = List.of(0L);
        for (Set<Long> pairHashes : pairHashesOfKeys) {
            if ((long) sums.size() * pairHashes.size() > MAX_COMBINATION_COUNT) {
                throw StratagraphException.invalidRequest(
                        "A new vertex matches a search of its transaction with more than maxCombinationCount=%d combinations of values"
                                .formatted(MAX_COMBINATION_COUNT));
            }
            sums = sums.stream()
                    .flatMap(sum -> pairHashes.stream().map(hash -> sum + hash))
                    .toList();
        }
        return sums;
    }

    private long hashPair(String key, Object value) {
        Object canonicalValue =
                value instanceof Number number ? formatNumber(number) : CanonicalValues.canonicalize(value);
        byte[] bytes = (elementKind + '\0' + key + '\0' + canonicalValue).getBytes(StandardCharsets.UTF_8);
        return Slots.hash(bytes, 0, bytes.length);
    }

    /** Gives numbers of different types one text if they are equal without rounding, as 1, 1L and 1.0 are. */
    private static String formatNumber(Number number) {
        double value = number.doubleValue();
        return value == Math.rint(value) && Math.abs(value) <= 0x1p63
                ? Long.toString(number.longValue())
                : Double.toString(value);
    }
}
