package io.stratagraph.client.load;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Tells a further header of plain CSV from data. Outside the id column, {@code idName} can be a value, such as the channel
 * {@code email} or the country code {@code ID}, so the other fields and the following rows decide.
 */
final class PlainHeaderDetector {
    private static final Pattern COLUMN_NAME = Pattern.compile("[\\p{L}_ :()\\[\\]]+");
    private static final Pattern NUMBER_OR_DATE = Pattern.compile(" *[-+]?\\d[-+\\d.,:/ TZ]*");
    private static final Pattern ID_CHARACTER = Pattern.compile("[\\d@]");
    private static final Pattern PERIOD = Pattern.compile("(?:19|20)\\d\\d(?:[-/].*)?");
    private static final Pattern EMAIL_ADDRESS = Pattern.compile("[^@]+@[^@]+");
    private static final Pattern ID_COLUMN_NAME = Pattern.compile("(?i:.*[_ ]id)|.*\\p{Ll}I[dD]");
    private static final int MIN_RANDOM_ID_LENGTH = 16;
    private static final int MAX_CODE_LENGTH = 2;

    private enum Form {
        BLANK,
        WORD,
        NUMBER,

        /** Has a digit or {@code @}, and is no number. */
        IDENTIFIER;

        static Form of(String field) {
            if (field.isEmpty()) {
                return BLANK;
            }
            if (NUMBER_OR_DATE.matcher(field).matches()) {
                return NUMBER;
            }
            return ID_CHARACTER.matcher(field).find() ? IDENTIFIER : WORD;
        }
    }

    private final CsvRow header;
    private final String idName;
    private final int idPosition;
    private final Supplier<List<CsvRow>> followingRows;

    /** The columns in which a column name has been recognized as a value. */
    private final BitSet valuePositions = new BitSet();

    private CsvRow previousRow;

    PlainHeaderDetector(CsvRow header, String idName, int idPosition, Supplier<List<CsvRow>> followingRows) {
        this.header = header;
        this.previousRow = header;
        this.idName = idName;
        this.idPosition = idPosition;
        this.followingRows = followingRows;
    }

    /** {@code mayFollowTitle} says that {@code row} is near enough to the start for {@code header} to be a title line. */
    boolean isHeader(CsvRow row, boolean mayFollowTitle, boolean followsEmptyRow) {
        boolean isHeader = matchesHeader(row, mayFollowTitle, followsEmptyRow);
        if (!isHeader && !row.isEmpty()) {
            previousRow = row;
        }
        return isHeader;
    }

    private boolean matchesHeader(CsvRow row, boolean mayFollowTitle, boolean followsEmptyRow) {
        String idField = getField(row, idPosition);
        int namePosition = row.findUnescapedField(idName);
        if (namePosition < 0) {
            return !row.escapedPositions().get(idPosition)
                    && (isTypedIdName(idField) || renamesOnlyIdColumn(row) || namesOtherIdColumn(row));
        }
        Set<String> names = header.getNormalizedFields();
        long sharedNameCount =
                row.getNormalizedFields().stream().filter(names::contains).count();
        boolean hasId = idPosition < row.fields().size()
                && !COLUMN_NAME.matcher(idField).matches()
                && !namesPeriod(row, idPosition)
                && !isUnlikeNeighbors(
                        idPosition, value -> !COLUMN_NAME.matcher(value).matches());
        if (namePosition == idPosition || 2 * sharedNameCount > names.size() || (!hasId && sharedNameCount > 1)) {
            return true;
        }
        if (EMAIL_ADDRESS.matcher(idField).matches()) {
            return false;
        }
        boolean hasNumber = IntStream.range(0, row.fields().size())
                .anyMatch(position -> Form.of(getField(row, position)) == Form.NUMBER && !namesPeriod(row, position));
        String name = getField(row, namePosition);
        boolean isCode = name.length() <= MAX_CODE_LENGTH
                && (!mayFollowTitle || (isUpperCase(name) && !followsEmptyRow))
                && !isUnlikeNeighbors(namePosition, value -> value.length() <= MAX_CODE_LENGTH);
        boolean resemblesHeader = !hasNumber && !hasId && !isCode;
        boolean hasTypicalId = hasId
                && ((idPosition == 0 && Form.of(idField) == Form.NUMBER)
                        || listFollowingValues(idPosition).stream().anyMatch(id -> haveSamePattern(idField, id)));
        return (resemblesHeader
                        || (mayFollowTitle
                                && !hasTypicalId
                                && (precedesIds(name, namePosition) || mayBeFirstHeader(row, namePosition)))
                        || changesForm(idPosition)
                        || changesForm(namePosition)
                        || interruptsNumbers(namePosition))
                && !isValueColumn(row, namePosition);
    }

    /** Returns whether two ids may come from one sequence or generator, like {@code acct_9} and {@code acct_10}, or two UUIDs. */
    private static boolean haveSamePattern(String first, String second) {
        Form form = Form.of(first);
        if (form == Form.WORD || form != Form.of(second)) {
            return false;
        }
        boolean hasSameLength = first.length() == second.length();
        return form == Form.NUMBER
                ? hasSameLength
                : (hasSameLength && first.length() >= MIN_RANDOM_ID_LENGTH)
                        || first.replaceAll("\\d+", "0").equals(second.replaceAll("\\d+", "0"));
    }

    /** Returns whether the field is a year or a date that the rows around it lack, like the name of a column of yearly totals. */
    private boolean namesPeriod(CsvRow row, int position) {
        return PERIOD.matcher(getField(row, position)).matches()
                && isUnlikeNeighbors(position, PERIOD.asMatchPredicate());
    }

    /** Returns whether values follow at {@code position}, and neither they nor the one above have {@code trait}. */
    private boolean isUnlikeNeighbors(int position, Predicate<String> trait) {
        return (getPreviousForm(position) == Form.BLANK || !trait.test(getField(previousRow, position)))
                && allFollowingMatch(position, trait.negate());
    }

    /** A title above {@code row} is also a valid header, so the row counts as data only with evidence. */
    private boolean mayBeFirstHeader(CsvRow row, int namePosition) {
        String name = getField(row, namePosition);
        List<String> values = listFollowingValues(namePosition);
        long distinctCount = values.stream().distinct().count();
        Form idForm = Form.of(getField(row, idPosition));
        boolean hasTypedColumn = header.getNormalizedFields().stream()
                .anyMatch(field ->
                        field.contains(":") && ColumnType.findByName(field.substring(field.indexOf(':') + 1)) != null);
        boolean isAmongCodes = name.length() <= MAX_CODE_LENGTH
                && isUpperCase(name)
                && allFollowingMatch(namePosition, value -> value.length() == name.length() && isUpperCase(value));
        boolean isAmongCategories = 2 * distinctCount
                        <= listFollowingValues(idPosition).stream().distinct().count()
                && 2 * distinctCount <= values.size();
        // A title rarely starts with the bare name.
        boolean continuesFirstColumn =
                idPosition == 0 && listFollowingValues(0).stream().anyMatch(value -> Form.of(value) == idForm);
        return !values.isEmpty() && !hasTypedColumn && !isAmongCodes && !isAmongCategories && !continuesFirstColumn;
    }

    /** Returns whether no following value at {@code position} has the form of the one above, as after a change of the columns. */
    private boolean changesForm(int position) {
        Form form = getPreviousForm(position);
        return form != Form.BLANK && allFollowingMatch(position, value -> Form.of(value) != form);
    }

    private boolean interruptsNumbers(int position) {
        return getPreviousForm(position) == Form.NUMBER
                && allFollowingMatch(position, value -> Form.of(value) == Form.NUMBER);
    }

    private Form getPreviousForm(int position) {
        return previousRow.line() == header.line() ? Form.BLANK : Form.of(getField(previousRow, position));
    }

    /** Returns false if all following fields at {@code position} are blank. */
    private boolean allFollowingMatch(int position, Predicate<String> predicate) {
        List<String> values = listFollowingValues(position);
        return !values.isEmpty() && values.stream().allMatch(predicate);
    }

    private List<String> listFollowingValues(int position) {
        return followingRows.get().stream()
                .map(row -> getField(row, position))
                .filter(value -> !value.isEmpty())
                .toList();
    }

    /** Returns whether most following values at {@code position} have another form than {@code name}, as ids below their header do. */
    private boolean precedesIds(String name, int position) {
        List<CsvRow> rows = followingRows.get();
        long idCount = rows.stream()
                .map(row -> getField(row, position))
                .filter(value -> ID_CHARACTER.matcher(value).find() || (isUpperCase(name) && !isUpperCase(value)))
                .count();
        return 2 * idCount > rows.size();
    }

    /** Rows below a header repeat neither its field at {@code position} nor the value above it, which belongs to another column. */
    private boolean isValueColumn(CsvRow row, int position) {
        if (!isRepeatedValue(row, position) && isFollowedBy(row, position, getField(previousRow, position))) {
            valuePositions.set(position);
        }
        return valuePositions.get(position);
    }

    private static boolean startsInUpperCase(String text) {
        return !text.isEmpty() && Character.isUpperCase(text.charAt(0));
    }

    private static boolean isUpperCase(String text) {
        return text.equals(text.toUpperCase(Locale.ROOT));
    }

    private static String getField(CsvRow row, int position) {
        return position < row.fields().size()
                ? Objects.requireNonNullElse(row.fields().get(position), "")
                : "";
    }

    private boolean isTypedIdName(String field) {
        return field.regionMatches(true, 0, idName + ":", 0, idName.length() + 1)
                && ColumnType.findByName(field.substring(idName.length() + 1)) != null;
    }

    /** Recognizes a row of only names, such as {@code card_id,number}, below an id that is no word. */
    private boolean namesOtherIdColumn(CsvRow row) {
        String idField = getField(row, idPosition);
        return ID_COLUMN_NAME.matcher(idField).matches()
                && ID_CHARACTER.matcher(getField(previousRow, idPosition)).find()
                && row.fields().size() > 1
                && row.fields().stream()
                        .allMatch(field -> field != null && startsInUpperCase(field) == startsInUpperCase(idField))
                && row.fields().stream()
                        .allMatch(field ->
                                field != null && COLUMN_NAME.matcher(field).matches())
                && allFollowingMatch(idPosition, value -> Form.of(value) != Form.WORD);
    }

    /** One value can equal the name of its column by chance, so this needs two other columns. An export of checkboxes has many such values. */
    private boolean renamesOnlyIdColumn(CsvRow row) {
        int columnCount = header.fields().size();
        if (row.fields().size() != columnCount
                || !COLUMN_NAME.matcher(getField(row, idPosition)).matches()) {
            return false;
        }
        List<Integer> positions = IntStream.range(0, columnCount)
                .filter(position ->
                        position != idPosition && !getField(header, position).isEmpty())
                .boxed()
                .toList();
        return positions.size() > 1
                && positions.stream()
                        .allMatch(position -> getField(header, position).equalsIgnoreCase(getField(row, position)))
                && positions.stream().noneMatch(position -> isRepeatedValue(row, position));
    }

    /** Returns whether another row of data has the field of {@code row} at {@code position}. */
    private boolean isRepeatedValue(CsvRow row, int position) {
        String value = getField(row, position);
        if (!valuePositions.get(position)
                && ((previousRow.line() != header.line() && value.equals(getField(previousRow, position)))
                        || isFollowedBy(row, position, value))) {
            valuePositions.set(position);
        }
        return valuePositions.get(position);
    }

    /** Ignores rows with the same id field, which may be copies of one header. */
    private boolean isFollowedBy(CsvRow row, int position, String value) {
        return !value.isEmpty()
                && followingRows.get().stream()
                        .anyMatch(other -> value.equals(getField(other, position))
                                && !getField(other, idPosition).equalsIgnoreCase(getField(row, idPosition)));
    }
}
