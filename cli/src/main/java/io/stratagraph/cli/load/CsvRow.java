package io.stratagraph.cli.load;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of one record, which starts at {@code line}. A blank field is null; a quoted empty one is "". */
record CsvRow(long line, List<@Nullable String> fields, boolean isFullyQuoted, int characterCount) {
    boolean isEmpty() {
        return fields.stream().allMatch(field -> field == null || field.isEmpty());
    }

    /** Builds rows from the parser's callbacks, which alone tell a quoted field from an unquoted one. */
    static final class Handler extends AbstractBaseCsvCallbackHandler<CsvRow> {
        private final long skippedLineCount;
        private List<@Nullable String> fields = new ArrayList<>();
        private boolean isFullyQuoted;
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
            isFullyQuoted = true;
            characterCount = 0;
        }

        @Override
        protected void handleField(int fieldIndex, char[] buffer, int offset, int length, boolean isQuoted) {
            String text = new String(buffer, offset, length);
            fields.add(isQuoted ? text : text.isBlank() ? null : text.strip());
            isFullyQuoted &= isQuoted;
            characterCount += length;
        }

        @Override
        protected CsvRow buildRecord() {
            return new CsvRow(getLine(), fields, isFullyQuoted, characterCount);
        }
    }
}
