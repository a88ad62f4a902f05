package io.stratagraph.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class MatchIndexTest {
    private static final List<String> LABELS = List.of("card");

    @Property(seed = "1")
    void equalNumbersShareOneClaim(@ForAll short number) {
        List<ClaimKey> expected = listUpsertClaims((long) number);

        assertThat(expected).hasSize(1).isNotEqualTo(listUpsertClaims(number + 0.5));
        assertThat(List.<Object>of(
                        number,
                        (int) number,
                        (float) number,
                        (double) number,
                        BigInteger.valueOf(number),
                        BigDecimal.valueOf(number * 100L, 2)))
                .allSatisfy(value -> assertThat(listUpsertClaims(value)).isEqualTo(expected));
    }

    @Property(seed = "1")
    void neighboringLongsHaveDifferentClaims(@ForAll long number) {
        assertThat(listUpsertClaims(number))
                .isNotEqualTo(listUpsertClaims(number ^ 1))
                .isEqualTo(listUpsertClaims(BigInteger.valueOf(number)));
    }

    @Example
    void equalDatesAndZerosShareOneClaim() {
        Instant instant = Instant.ofEpochMilli(1_700_000_000_123L);

        assertThat(listUpsertClaims(Date.from(instant)))
                .isEqualTo(listUpsertClaims(instant.atOffset(ZoneOffset.ofHours(2))));
        assertThat(listUpsertClaims(-0.0)).isEqualTo(listUpsertClaims(0));
    }

    @Example
    void claimIgnoresLabelOrderAndOtherConditions() {
        Map<String, Object> properties = Map.of("a", 1, "b", 2, "c", 3);

        assertThat(listClaims(LABELS, List.of(createEquality("a", 1), createEquality("b", 2)), properties))
                .hasSize(1)
                .isEqualTo(listClaims(
                        List.of(),
                        List.of(
                                PropertyFilter.of("c", Operator.GT, 0),
                                PropertyFilter.of("b", Operator.WITHIN, List.of(2, 7)),
                                createEquality("a", 1)),
                        properties))
                .isNotEqualTo(listClaims(
                        LABELS, List.of(createEquality("a", 2), createEquality("b", 1)), Map.of("a", 2, "b", 1)));
    }

    @Example
    void elementThatNoSearchCouldFindClaimsNothing() {
        Map<String, Object> properties = Map.of("a", 1);

        assertThat(listClaims(LABELS, List.of(createEquality("a", 2)), properties))
                .isEmpty();
        assertThat(listClaims(LABELS, List.of(createEquality("a", 1), createEquality("b", 2)), properties))
                .isEmpty();
        assertThat(listClaims(LABELS, List.of(PropertyFilter.of("a", Operator.GT, 1)), properties))
                .isEmpty();
        assertThat(listClaims(List.of("device"), List.of(createEquality("a", 1)), properties))
                .isEmpty();
        assertThat(listClaims(List.of("device"), List.of(), properties)).isEmpty();
    }

    @Example
    void searchesWithoutEqualityShareTheClaimOfTheLabel() {
        assertThat(listClaims(LABELS, List.of(PropertyFilter.of("a", Operator.GT, 0)), Map.of("a", 1)))
                .hasSize(1)
                .isEqualTo(listClaims(List.of(), List.of(), Map.of()));
    }

    @Example
    void refusesTooManyCombinationsOfValues() {
        List<Object> values = List.copyOf(IntStream.range(0, 100).boxed().toList());
        Set<String> keys = Set.of("a", "b", "c");
        MatchIndex index = new MatchIndex("vertex");
        index.addSearch(
                LABELS,
                keys.stream()
                        .map(key -> PropertyFilter.of(key, Operator.WITHIN, values))
                        .toList());

        assertThatThrownBy(() -> index.collectClaims("card", keys, _ -> values, _ -> {}))
                .hasMessageContaining("maxCombinationCount");
    }

    private static PropertyFilter createEquality(String key, Object value) {
        return PropertyFilter.of(key, Operator.EQ, value);
    }

    private static List<ClaimKey> listUpsertClaims(Object value) {
        return listClaims(LABELS, List.of(createEquality("a", value)), Map.of("a", value));
    }

    private static List<ClaimKey> listClaims(
            List<String> labels, List<PropertyFilter> filters, Map<String, Object> properties) {
        MatchIndex index = new MatchIndex("vertex");
        index.addSearch(labels, filters);
        List<ClaimKey> claims = new ArrayList<>();
        index.collectClaims(
                "card",
                properties.keySet(),
                key -> properties.containsKey(key) ? List.of(properties.get(key)) : List.of(),
                claims::add);
        return claims;
    }
}
