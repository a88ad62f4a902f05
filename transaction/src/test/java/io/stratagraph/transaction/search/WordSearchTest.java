package io.stratagraph.transaction.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.query.WordMatcher;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WordSearchTest {
    private static final IndexDefinition INDEX = new IndexDefinition(0, "address", "street", IndexType.TEXT, false, 0);
    private static final List<String> MODES = List.of("words", "prefix", "fuzzy");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ΝΙΚΟΣ ΠΑΠΑΣ | νικος
            Hauptstraße 5 | HAUPTSTRASSE
            Nguye\u0302\u0303n Huệ | Nguy\u1EC5n
            ＡＣＭＥ １２３ | acme 123
            ACME\u200F | acme
            Hafen\u00ADstraße | hafenstrasse
            O’Brien Road | O'Brien
            O'Brien Road | o’brien
            Işık Sokak | IŞIK
            İSTANBUL | istanbul
            ถนนสุขุมวิท | สุขุมวิท
            ถนนสุขุมวิท | ถนน
            ตลาดน้ำอำเภอเมือง | อำเภอ
            上海市 | 上海
            中国上海市南京路100号 | 南京路 上海市
            上海市 | 海
            ｶﾌﾞｼｷ ｶﾞｲｼｬ | ガイシャ
            ㈱山田 | 株
            ACME™ Ltd | acme
            ACME™ Ltd | acmetm
            ACME\u200BLtd | ltd
            𝐀𝐂𝐌𝐄 oﬃce | acme office
            """)
    void findsEqualWordsInEveryMode(String stored, String operand) {
        assertThat(MODES).allMatch(mode -> isFound(stored, mode, operand));
    }

    @ParameterizedTest
    @CsvSource({"上海市, 海上", "上海 海市, 上海市", "みどり, りど", "ถนนสุขุมวิท, เชียงใหม่", "ACME, ?"})
    void findsNoOtherWordsInAnyMode(String stored, String operand) {
        assertThat(MODES).noneMatch(mode -> isFound(stored, mode, operand));
    }

    @Test
    void keepsAccentsAndScriptsApartExceptAsEdits() {
        assertThat(isFound("Café", "words", "cafe")).isFalse();
        assertThat(isFound("Café", "fuzzy", "cafe")).isTrue();
        assertThat(isFound("p\u0430ypal", "words", "paypal")).isFalse();
        assertThat(isFound("p\u0430ypal", "fuzzy", "paypal")).isTrue();
    }

    @Test
    void findsUnfinishedAndMisspelledThaiWords() {
        String street = "ถนนสุขุมวิท";
        for (String operand : List.of(street, "สุขุมวิท")) {
            assertThat(IntStream.rangeClosed(1, operand.length()))
                    .allMatch(length -> isFound(street, "prefix", operand.substring(0, length)));
        }
        assertThat(isFound(street, "fuzzy", "สุขุมวิด")).isTrue();
    }

    @Test
    void countsEachCharacterOfRunTowardWordLimit() {
        assertThat(isFound("海".repeat(70), "words", "海".repeat(64))).isTrue();
        assertThatThrownBy(() -> new WordMatcher("words", "海".repeat(65))).hasMessageContaining("wordCount=65");
    }

    @Test
    void refusesLongOperandBeforeSplittingIt() {
        assertThatThrownBy(() -> new WordMatcher("fuzzy", "\ufdfa".repeat(40_000)))
                .hasMessageContaining("length=40000");
    }

    @Test
    void findsRandomTextByEveryNormalFormAndCase() {
        Random random = new Random(1);
        List<String> pieces = List.of(
                "a", "ß", "Σ", "ς", "ễ", "İ", "ı", "Ａ", "１", "ﬁ", "’", " ", "海", "の", "ｶﾞ", "한", "น้ำ", "™", "\u200F");
        for (int round = 0; round < 500; round++) {
            String stored = "x"
                    + random.ints(random.nextInt(8), 0, pieces.size())
                            .mapToObj(pieces::get)
                            .collect(Collectors.joining());
            for (Normalizer.Form form : Normalizer.Form.values()) {
                String operand =
                        Normalizer.normalize(random.nextBoolean() ? stored.toUpperCase(Locale.ROOT) : stored, form);
                assertThat(MODES).as("%s by %s", stored, operand).allMatch(mode -> isFound(stored, mode, operand));
            }
        }
    }

    /** Also asserts that every scan reaches a value that matches. */
    private static boolean isFound(String stored, String mode, String operand) {
        WordMatcher matcher = new WordMatcher(mode, operand);
        if (!matcher.test(stored)) {
            return false;
        }
        assertThat(new WordSearch(matcher).planScans(INDEX))
                .isNotEmpty()
                .allSatisfy(
                        scan -> assertThat(INDEX.encodeKeys(List.of(stored))).anyMatch(scan.createKeyCondition()));
        return true;
    }
}
