package io.stratagraph.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.value.GremlinValues;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class IndexKeysTest {
    private static final ElementId VERTEX = ElementId.of(1);

    @Provide
    Arbitrary<String> generateStrings() {
        return Arbitraries.of(0, 1, 0x7E, 0x7F, 0x80, 0x1FFF, 0x2000, 0xD83D, 0xDE00, 0xFFFF)
                .map(unit -> String.valueOf((char) unit.intValue()))
                .list()
                .ofMaxSize(3)
                .map(units -> String.join("", units));
    }

    @Provide
    Arbitrary<Double> generateDoubles() {
        return Arbitraries.oneOf(
                Arbitraries.longs().map(Double::longBitsToDouble),
                Arbitraries.of(0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY));
    }

    @Property(seed = "1")
    void ordersStringsByCodeUnit(@ForAll("generateStrings") String left, @ForAll("generateStrings") String right) {
        assertSameOrder(IndexType.STRING, left, right);
        byte[] key = IndexType.STRING.encodeKey(left);
        byte[] prefix = IndexKeys.encodeStringPrefix(IndexKeys.STRING, right);
        assertThat(Arrays.mismatch(key, prefix) == prefix.length).isEqualTo(left.startsWith(right));
        assertThat(IndexKeys.decodeString(key)).isEqualTo(left);
    }

    @Property(seed = "1")
    void ordersLongs(@ForAll long left, @ForAll long right) {
        assertSameOrder(IndexType.LONG, left, right);
    }

    @Property(seed = "1")
    void ordersDoubles(@ForAll("generateDoubles") double left, @ForAll("generateDoubles") double right) {
        assertSameOrder(IndexType.DOUBLE, left, right);
    }

    @Property(seed = "1")
    void ordersDateTimesByInstant(
            @ForAll @IntRange(min = -1500, max = 1500) int millis,
            @ForAll boolean sameInstant,
            @ForAll @IntRange(min = -2, max = 2) int offsetHours) {
        assertSameOrder(
                IndexType.DATETIME,
                Instant.ofEpochMilli(millis).atOffset(ZoneOffset.ofHours(offsetHours)),
                Instant.ofEpochMilli(sameInstant ? millis : 0).atOffset(ZoneOffset.UTC));
    }

    @Test
    void acceptsOnlyValuesThatTheKeyRepresentsExactly() {
        assertThat(List.<Object>of(1, 1L, (short) 1, 1.0, 1f, new BigDecimal("1.00")))
                .allSatisfy(value -> assertThat(IndexType.LONG.encodeKey(value)).isEqualTo(IndexKeys.encodeLong(1)));
        assertThat(List.<Object>of(1.5, Double.NaN, 1e300, "1", true)).noneMatch(IndexType.LONG::fits);
        assertThat(List.<Object>of(Long.MAX_VALUE, new BigDecimal("0.10000000000000000001"), "1"))
                .noneMatch(IndexType.DOUBLE::fits);
    }

    @Test
    void acceptsOnlyAddressLiterals() {
        assertThat(List.of("192.0.2.1", "::", "2001:DB8::1", "::ffff:192.0.2.1"))
                .allMatch(IndexType.IP::fits);
        assertThat(List.of("", "1", "192.0.2", "192.0.2.256", "192.0.02.1", "fe80::1%1", "[::1]", "example", ":::"))
                .noneMatch(IndexType.IP::fits);
    }

    @Test
    void keepsWordThatAnotherValueStillHas() {
        IndexDefinition index = new IndexDefinition(0, "address", "street", IndexType.TEXT, false, 0);
        List<IntentRecord> records = new ArrayList<>();

        index.deriveIntents(VERTEX, List.of("Main Street", "High Street"), List.of("High Street"), 7, records::add);

        assertThat(records).noneMatch(IntentRecord::live);
        assertThat(records)
                .extracting(IntentRecord::key)
                .containsExactly(
                        IndexKeys.encodeTag(IndexKeys.MULTI_VALUED),
                        IndexKeys.encodeString(IndexKeys.STRING, "Main Street"),
                        IndexKeys.encodeString(IndexKeys.WORD, "main"));
    }

    @Test
    void neverRetiresStoredValueForSupersededWrite() {
        IndexDefinition index = new IndexDefinition(0, "card", "limit", IndexType.LONG, false, 0);
        List<IntentRecord> records = new ArrayList<>();

        index.deriveSupersededIntents(
                VERTEX, index.encodeKeys(List.of(5)), index.encodeKeys(List.of(5L)), 7, records::add);

        assertThat(records).isEmpty();
    }

    private static void assertSameOrder(IndexType type, Object left, Object right) {
        byte[] leftKey = type.encodeKey(left);
        assertThat(Integer.signum(Arrays.compareUnsigned(leftKey, type.encodeKey(right))))
                .isEqualTo(Integer.signum(GremlinValues.compareForOrder(left, right)));
        assertThat(IndexKeys.getKeyLength(Arrays.copyOf(leftKey, leftKey.length + 3)))
                .isEqualTo(leftKey.length);
    }
}
