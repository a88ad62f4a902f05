package io.stratagraph.client.load;

import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Tells a further header of plain CSV from data. Outside the id column, {@code idName} can be a value, such as the channel
 * {@code email} or the country code {@code ID}, so the other fields decide.
 */
record PlainHeaderDetector(CsvRow header, String idName, int idPosition) {
    private static final Pattern COLUMN_NAME = Pattern.compile("[\\p{L}_ :()\\[\\]]+");
    private static final Pattern NUMBER_OR_DATE = Pattern.compile(" *[-+]?\\d[-+\\d.,:/ TZ]*");
    private static final int MAX_CODE_LENGTH = 2;

    /** {@code mayFollowTitle} says that {@code row} is near enough to the start for {@code header} to be a title line. */
    boolean isHeader(CsvRow row, boolean mayFollowTitle, boolean followsEmptyRow) {
        String idField = idPosition < row.fields().size()
                ? Objects.requireNonNullElse(row.fields().get(idPosition), "")
                : "";
        int namePosition = row.findUnescapedField(idName);
        if (namePosition < 0) {
            return !row.escapedPositions().get(idPosition) && (isTypedIdName(idField) || renamesOnlyIdColumn(row));
        }
        Set<String> names = header.getNormalizedFields();
        long sharedNameCount =
                row.getNormalizedFields().stream().filter(names::contains).count();
        boolean hasId = idPosition < row.fields().size()
                && !COLUMN_NAME.matcher(idField).matches();
        boolean hasNumber = row.fields().stream()
                .anyMatch(
                        field -> field != null && NUMBER_OR_DATE.matcher(field).matches());
        String name = Objects.requireNonNull(row.fields().get(namePosition));
        boolean isCode =
                name.length() <= MAX_CODE_LENGTH && (!mayFollowTitle || name.equals(name.toUpperCase(Locale.ROOT)));
        return namePosition == idPosition
                || 2 * sharedNameCount > names.size()
                || (mayFollowTitle && followsEmptyRow && !hasNumber)
                || (!hasId && (sharedNameCount > 1 || (!isCode && !hasNumber)));
    }

    private boolean isTypedIdName(String field) {
        return field.regionMatches(true, 0, idName + ":", 0, idName.length() + 1)
                && ColumnType.findByName(field.substring(idName.length() + 1)) != null;
    }

    /** One value can equal the name of its column by chance, so this needs two other columns. */
    private boolean renamesOnlyIdColumn(CsvRow row) {
        int columnCount = header.fields().size();
        return columnCount > 2
                && row.fields().size() == columnCount
                && IntStream.range(0, columnCount)
                        .filter(position -> position != idPosition)
                        .allMatch(position -> Objects.requireNonNullElse(
                                        header.fields().get(position), "")
                                .equalsIgnoreCase(row.fields().get(position)));
    }
}
