package io.stratagraph.client.load;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How to read what a file leaves ambiguous.
 *
 * @param defaultCharset the encoding of a file without a byte order mark
 * @param keepsEmptyStrings whether {@code ""} is the empty string even in a file whose whole header is quoted
 * @param defaultCardinality of a vertex property column that names none and is no array. If null, such a column neither adds a second value nor replaces one
 * @param replacesSingleValues whether the load replaces a different value of a single-valued property
 * @param roundsNumbers whether a number may have more digits than the type of its column holds
 * @param columnNames the system columns of a plain CSV file
 */
public record CsvOptions(
        Charset defaultCharset,
        boolean keepsEmptyStrings,
        @Nullable Cardinality defaultCardinality,
        boolean replacesSingleValues,
        boolean roundsNumbers,
        ColumnNames columnNames) {
    public static final CsvOptions DEFAULT =
            new CsvOptions(StandardCharsets.UTF_8, false, null, false, false, ColumnNames.NONE);

    public enum Cardinality {
        SET,
        SINGLE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
