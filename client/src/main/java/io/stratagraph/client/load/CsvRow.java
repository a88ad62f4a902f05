package io.stratagraph.client.load;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one record, which starts at {@code line}. A blank field is null; a quoted empty one is "".
 *
 * @param isHeader whether a field names a system column. Quotes make it a value, unless all values have them
 * @param escapedPositions the fields that are quoted although another value is not
 */
record CsvRow(
        long line,
        List<@Nullable String> fields,
        boolean isFullyQuoted,
        boolean isHeader,
        BitSet escapedPositions,
        int characterCount) {
    static final String SYSTEM_NAMES = "~(?:id|from|to|label)";

    /** The name of a system column, and the field separators around it. */
    static final Pattern SYSTEM_COLUMN = createFieldPattern(SYSTEM_NAMES);

    static Pattern createFieldPattern(String namePattern) {
        return Pattern.compile(
                "(?iu)(?:^|(?<before>[,;\\t|]))[ \"]*(?:" + namePattern + ")[ \"]*(?:(?<after>[,;\\t|])|$)");
    }

    /** Returns the fields that are not blank, in lower case. */
    Set<String> getNormalizedFields() {
        return fields.stream()
                .filter(Objects::nonNull)
                .map(field -> field.strip().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }

    /** Returns the position of the first field that is {@code name} in any letter case and is not escaped, or -1. */
    int findUnescapedField(String name) {
        return IntStream.range(0, fields.size())
                .filter(position -> name.equalsIgnoreCase(fields.get(position)) && !escapedPositions.get(position))
                .findFirst()
                .orElse(-1);
    }

    boolean isEmpty() {
        return fields.stream().allMatch(field -> field == null || field.isEmpty());
    }

    /** Builds rows from the parser's callbacks, which alone tell a quoted field from an unquoted one. */
    static final class Handler extends AbstractBaseCsvCallbackHandler<CsvRow> {
        private static final String BYTE_ORDER_MARK = "\uFEFF";

        private final long skippedLineCount;
        private List<@Nullable String> fields = new ArrayList<>();
        private BitSet quotedPositions = new BitSet();
        private boolean isFullyQuoted;
        private boolean hasQuotedSystemColumn;
        private boolean hasUnquotedSystemColumn;
        private boolean hasUnquotedValue;
        private int characterCount;

        Handler(long skippedLineCount) {
            this.skippedLineCount = skippedLineCount;
        }

        /** Returns the line at which the record that is being parsed starts. */
        long getLine() {
            return skippedLineCount + Math.max(1, getStartingLineNumber());
        }

        @Override
        protected void handleBegin(long startingLineNumber) {
            fields = new ArrayList<>();
            quotedPositions = new BitSet();
            isFullyQuoted = true;
            hasQuotedSystemColumn = false;
            hasUnquotedSystemColumn = false;
            hasUnquotedValue = false;
            characterCount = 0;
        }

        @Override
        protected void handleField(int fieldIndex, char[] buffer, int offset, int length, boolean isQuoted) {
            String text = new String(buffer, offset, length);
            if (fieldIndex == 0 && !isQuoted && text.startsWith(BYTE_ORDER_MARK)) {
                // Concatenated files have one before each part. It hides an opening quote from the parser.
                isQuoted = text.length() > 2 && text.charAt(1) == '"' && text.indexOf('"', 2) == text.length() - 1;
                text = isQuoted ? text.substring(2, text.length() - 1) : text.substring(1);
            }
            fields.add(isQuoted ? text : text.isBlank() ? null : text.strip());
            if (text.indexOf('~') >= 0) {
                hasQuotedSystemColumn |= isQuoted && SYSTEM_COLUMN.matcher(text).matches();
                hasUnquotedSystemColumn |=
                        !isQuoted && SYSTEM_COLUMN.matcher(text).find();
            }
            hasUnquotedValue |= !isQuoted && fields.getLast() != null;
            quotedPositions.set(fieldIndex, isQuoted);
            isFullyQuoted &= isQuoted;
            characterCount += length;
        }

        @Override
        protected CsvRow buildRecord() {
            return new CsvRow(
                    getLine(),
                    fields,
                    isFullyQuoted,
                    hasUnquotedSystemColumn || (hasQuotedSystemColumn && !hasUnquotedValue),
                    hasUnquotedValue ? quotedPositions : new BitSet(),
                    characterCount);
        }
    }
}
