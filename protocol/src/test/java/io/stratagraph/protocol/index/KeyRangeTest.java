package io.stratagraph.protocol.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyRangeTest {
    private static final HexFormat HEX = HexFormat.of();

    @ParameterizedTest
    @CsvSource(textBlock = """
            017f, 017f,     true
            017f, 017fff,   true
            017f, 0180,     false
            017f, 01,       false
            01ff, 01ffffff, true
            01ff, 02,       false
            """)
    void prefixRangeContainsExactlyTheExtensions(String prefix, String key, boolean expected) {
        assertThat(KeyRange.ofPrefix(HEX.parseHex(prefix)).contains(HEX.parseHex(key)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            10-90,   70-f0, 70-90
            10-f0,   7f-80, 7f-80
            10-8000, 80-f0, 80-8000
            10-80,   80-f0, empty
            10-20,   80-f0, empty
            """)
    void intersectsInUnsignedOrder(String first, String second, String expected) {
        assertThat(formatRange(parseRange(first).intersect(parseRange(second)))).isEqualTo(expected);
        assertThat(formatRange(parseRange(second).intersect(parseRange(first)))).isEqualTo(expected);
    }

    private static KeyRange parseRange(String text) {
        String[] bounds = text.split("-", -1);
        return new KeyRange(HEX.parseHex(bounds[0]), HEX.parseHex(bounds[1]));
    }

    private static String formatRange(KeyRange range) {
        return range.isEmpty() ? "empty" : HEX.formatHex(range.from()) + "-" + HEX.formatHex(range.to());
    }
}
