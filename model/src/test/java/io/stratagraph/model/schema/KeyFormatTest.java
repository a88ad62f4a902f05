package io.stratagraph.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.lang.UCharacter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.PropertyValue;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pins what log entries derive. The literal bytes are the output of release 0.1.0; never change an expected value. */
class KeyFormatTest {
    private static final Instant INSTANT = Instant.ofEpochMilli(1500);
    private static final OffsetDateTime DATE_TIME = INSTANT.atOffset(ZoneOffset.ofHours(1));
    private static final Codec<Schema> SCHEMA_CODEC = Codecs.forType(Schema.class);
    private static final String STORED_SCHEMA =
            "07ad020301016c01610401f40302016c01620100f403ac02016c01630600ffffffffffffffff7f00";

    @Test
    void derivesLiteralKeysAsFirstReleaseDid() {
        KeyFormat format = KeyFormat.LITERAL;
        assertThat(formatKeys(format, IndexType.LONG, -0.0)).isEqualTo("02");
        assertThat(formatKeys(format, IndexType.LONG, -0f)).isEqualTo("02");
        assertThat(formatKeys(format, IndexType.DOUBLE, -0.0)).isEqualTo("127fffffffffffffff");
        assertThat(formatKeys(format, IndexType.DATETIME, Date.from(INSTANT))).isEqualTo("1580000000000005dc");
        assertThat(formatKeys(format, IndexType.DATETIME, DATE_TIME)).isEqualTo("1380000000000000011dcd650080000e10");
        assertThat(formatKeys(format, IndexType.IP, "::FFFF:1.2.3.4"))
                .isEqualTo("143b3b474747473b322f332f342f3500 2001020304");
        assertThat(formatKeys(format, IndexType.TEXT, "ßΣ 上海"))
                .isEqualTo("1481df87a321c19c8ac1daf700 2281df87c300 22c19c8a00 22c1daf700");
    }

    @Test
    void derivesOneCanonicalKeyForEqualValues() {
        KeyFormat format = KeyFormat.CANONICAL;
        for (Object zero : List.of(0, 0.0, -0.0, -0f)) {
            assertThat(formatKeys(format, IndexType.LONG, zero)).isEqualTo("118000000000000000");
            assertThat(formatKeys(format, IndexType.DOUBLE, zero)).isEqualTo("128000000000000000");
        }
        for (Object date : List.of(DATE_TIME, Date.from(INSTANT))) {
            assertThat(formatKeys(format, IndexType.DATETIME, date)).isEqualTo("1380000000000000011dcd650080000000");
        }
    }

    @Test
    void derivesCanonicalTermsFromPinnedUnicodeData() {
        assertThat(UCharacter.getUnicodeVersion().getMajor()).isEqualTo(16);
        assertThat(Words.listTerms("ßΣ 上海 Işık™ ถนนสุขุมวิท"))
                .containsOnly("ssσ", "上海", "上", "海", "işiktm", "işik", "tm", "ถนน", "สุขุมวิท", "ถนนสุขุมวิท");
    }

    @Test
    void sortsCombiningMarksOnlyWithinBoundedSequence() {
        for (String mark : List.of("\u0301", "\u0301\u200F")) {
            assertThat(Words.listTerms("x" + mark.repeat(30) + "\u0323").getFirst())
                    .startsWith("x\u0323");
            assertThat(Words.listTerms("x" + mark.repeat(64) + "\u0323").getFirst())
                    .endsWith("\u0323");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "2001:db8::a, 2001:DB8:0::000A, 1",
        "192.0.2.5, ::ffff:192.0.2.5, 1",
        "192.0.2.5, ::FFFF:c000:205, 1",
        "192.0.2.5, ::192.0.2.5, 2"
    })
    void claimsAddressAndNotItsSpelling(String first, String second, int claimCount) {
        List<PropertyValue> values = List.of(PropertyValue.of(first), PropertyValue.of(second));

        assertThat(createIndex(KeyFormat.CANONICAL, IndexType.IP).deriveClaimKeys(values))
                .hasSize(claimCount);
        assertThat(createIndex(KeyFormat.LITERAL, IndexType.IP).deriveClaimKeys(values))
                .hasSize(2);
    }

    @Test
    void readsAndUpgradesSchemaOfFirstRelease() {
        IndexDefinition dates = new IndexDefinition(
                1, IndexScope.ofVertexProperty("l", "a"), List.of(IndexType.DATETIME), true, KeyFormat.LITERAL, 500);
        Schema stored = SCHEMA_CODEC.fromBytes(HexFormat.of().parseHex(STORED_SCHEMA));

        Schema upgraded = stored.upgradeKeyFormats();

        assertThat(HexFormat.of().formatHex(SCHEMA_CODEC.toBytes(stored))).isEqualTo(STORED_SCHEMA);
        assertThat(upgraded.indexes())
                .containsExactly(
                        dates,
                        new IndexDefinition(301, "l", "a", IndexType.DATETIME, true, IndexDefinition.BUILDING),
                        new IndexDefinition(2, "l", "b", IndexType.LONG, false, 500),
                        new IndexDefinition(302, "l", "c", IndexType.TEXT, false, IndexDefinition.BUILDING));
        assertThat(upgraded.withoutRebuilds().indexes())
                .extracting(IndexDefinition::id)
                .containsExactly(1, 2, 302);
        assertThat(upgraded.upgradeKeyFormats()).isEqualTo(upgraded);
        assertThat(SCHEMA_CODEC.fromBytes(SCHEMA_CODEC.toBytes(upgraded))).isEqualTo(upgraded);
    }

    private static IndexDefinition createIndex(KeyFormat format, IndexType type) {
        return new IndexDefinition(0, IndexScope.ofVertexProperty("l", "p"), List.of(type), true, format, 0);
    }

    private static String formatKeys(KeyFormat format, IndexType type, Object value) {
        return createIndex(format, type).encodeKeys(List.of(value)).stream()
                .map(HexFormat.of()::formatHex)
                .collect(Collectors.joining(" "));
    }
}
