package io.stratagraph.client.load;

import static io.stratagraph.model.StratagraphException.invalidRequest;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.protocol.load.LoadRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns of a vertex file or an edge file, and the conversion of its rows. Immutable. */
final class CsvHeader {
    static final String ID = "~id";
    static final String LABEL = "~label";
    static final String FROM = "~from";
    static final String TO = "~to";

    /** The {@link IdType} of each id column. Only an export has these, and {@link #PROPERTIES}. */
    static final String ID_TYPE = "~idType";

    static final String FROM_TYPE = "~fromType";
    static final String TO_TYPE = "~toType";

    /** The properties that no other column can hold, as {@link TypedJson}. */
    static final String PROPERTIES = "~properties";
    /** neptune-export can add the labels of an edge's vertices. They are ignored, since the vertex files have them too. */
    private static final List<String> SYSTEM_COLUMNS =
            List.of(ID, LABEL, FROM, TO, "~fromLabels", "~toLabels", ID_TYPE, FROM_TYPE, TO_TYPE, PROPERTIES);

    private static final String DEFAULT_EDGE_LABEL = "edge";
    private static final Pattern TOTALS_ROW_ID = Pattern.compile(
            "(?iu)(?:(?:grand |sub[- ]?)?totals?|total g[eé]n[eé]ral|totale|totaal|sum|summe|gesamt(?:summe|ergebnis)?) ?:?");

    /** Distinct long ids become equal in this form, which would merge their vertices. */
    static final Pattern ROUNDED_ID = Pattern.compile("(?i)-?\\d(?:[.,]\\d+E\\+?|E\\+)\\d{1,3}");

    private final CsvRow header;
    private final CsvOptions options;
    /** An export of release 0.2.0 has a type beside an id that looks rounded only if that contains {@code E+}. */
    private final boolean isExport;

    private final boolean isOpenCypher;
    private final boolean isEdgeFile;
    private final boolean readsEmptyStringAsBlank;
    private final Map<String, Integer> systemPositions = new HashMap<>();
    private final List<PropertyColumn> propertyColumns = new ArrayList<>();
    /** Spreadsheets append columns without a header, which must then stay empty. */
    private final List<Integer> unnamedPositions = new ArrayList<>();

    /** Throws a {@code StratagraphException} that names the cause if {@code header} is invalid. */
    CsvHeader(CsvRow header, CsvOptions options, boolean isExport) {
        this.isExport = isExport;
        this.options = options;
        this.header = header;
        // A writer that quotes every field writes an absent value as "".
        this.readsEmptyStringAsBlank = header.isFullyQuoted() && !options.keepsEmptyStrings();
        List<String> names = header.fields().stream()
                .map(name -> Objects.requireNonNullElse(name, "").strip())
                .map(options.columnNames()::resolveName)
                .toList();
        this.isOpenCypher =
                names.stream().noneMatch(ID::equalsIgnoreCase) && names.stream().anyMatch(OpenCypherColumn::isIdName);
        for (int position = 0; position < names.size(); position++) {
            OpenCypherColumn column = isOpenCypher ? OpenCypherColumn.tryParse(names.get(position)) : null;
            if (column != null) {
                addSystemColumn(column.systemColumn(), position);
                if (!column.propertyKey().isEmpty()) {
                    addPropertyColumn(PropertyColumn.parseHeader(
                            position, column.propertyKey() + ":String(single)", false, options));
                }
            } else if (names.get(position).startsWith("~")) {
                addSystemColumn(names.get(position), position);
            }
        }
        this.isEdgeFile = !List.of(ID, LABEL, ID_TYPE, PROPERTIES).containsAll(systemPositions.keySet());
        for (String name : isEdgeFile() ? List.of(ID, FROM, TO) : List.of(ID)) {
            if (!systemPositions.containsKey(name)) {
                throw invalidRequest("the header has no %s column; --%s-column names it in plain CSV"
                        .formatted(
                                isOpenCypher
                                        ? OpenCypherColumn.getName(name)
                                        : options.columnNames().getName(name),
                                name.substring(1)));
            }
        }
        for (int position = 0; position < names.size(); position++) {
            if (names.get(position).isEmpty()) {
                unnamedPositions.add(position);
            } else if (!systemPositions.containsValue(position)) {
                addPropertyColumn(PropertyColumn.parseHeader(position, names.get(position), isEdgeFile, options));
            }
        }
    }

    private void addSystemColumn(String name, int position) {
        String normalizedName = SYSTEM_COLUMNS.stream()
                .filter(name::equalsIgnoreCase)
                .findAny()
                .orElseThrow(() ->
                        invalidRequest("the column header \"%s\" is not one of %s".formatted(name, SYSTEM_COLUMNS)));
        if (systemPositions.put(normalizedName, position) != null) {
            throw invalidRequest("the header has two %s columns".formatted(normalizedName));
        }
    }

    private void addPropertyColumn(PropertyColumn column) {
        if (propertyColumns.stream()
                .anyMatch(other ->
                        other.key().equals(column.key()) && !(other.isRepeatable() && column.isRepeatable()))) {
            throw invalidRequest(
                    "the header has two columns for the single-valued property \"%s\"".formatted(column.key()));
        }
        propertyColumns.add(column);
    }

    boolean hasOneColumn() {
        return systemPositions.size() + propertyColumns.size() == 1;
    }

    /** Returns whether {@code row} has one field, and quotes that the header lacks make it a value. */
    boolean isEscapedValue(CsvRow row) {
        return row.fields().size() == 1 && row.isFullyQuoted() && !header.isFullyQuoted();
    }

    /** Returns whether {@code row}, which follows this header, names a system column in either format that the file may have. */
    boolean isHeader(CsvRow row) {
        return row.isHeader() || (isOpenCypher && OpenCypherColumn.isHeader(row));
    }

    boolean isEdgeFile() {
        return isEdgeFile;
    }

    Set<String> getSystemColumns() {
        return systemPositions.keySet();
    }

    /** Returns whether {@code row} determines the label of its element. */
    boolean hasLabel(CsvRow row) {
        int position = systemPositions.getOrDefault(LABEL, Integer.MAX_VALUE);
        return isEdgeFile
                || options.columnNames().defaultLabel() != null
                || (position < row.fields().size() && getField(row, position) != null);
    }

    /** Returns null for an edge, and if the id itself is invalid. */
    @Nullable
    ElementId findVertexId(CsvRow row) {
        try {
            return isEdgeFile
                            || Stream.of(ID, ID_TYPE)
                                    .anyMatch(name -> systemPositions.getOrDefault(name, 0)
                                            >= row.fields().size())
                    ? null
                    : getId(row, ID, ID_TYPE);
        } catch (StratagraphException _) {
            return null;
        }
    }

    /** Counts the column names too, since a batch repeats them for each row. */
    long countCharacters(CsvRow row) {
        return (long) row.characterCount() + header.characterCount();
    }

    /** Returns a detector for one pass over the file, or null unless the id column has a plain name. */
    @Nullable
    PlainHeaderDetector createPlainHeaderDetector(Supplier<List<CsvRow>> followingRows) {
        String idName = options.columnNames().namesBySystemColumn().get(ID);
        return idName == null
                ? null
                : new PlainHeaderDetector(
                        header, idName, Objects.requireNonNull(systemPositions.get(ID)), followingRows);
    }

    /** Describes each way in which the file may be read differently from what its author intended. */
    List<String> getNotices() {
        List<String> notices = new ArrayList<>();
        if (readsEmptyStringAsBlank) {
            notices.add("the whole header is quoted, so \"\" is read as a blank field; --keep-empty-strings stores it");
        }
        String idName = Objects.requireNonNull(header.fields().get(Objects.requireNonNull(systemPositions.get(ID))))
                .strip();
        String expectedName =
                idName.startsWith("~") ? ID : options.columnNames().getName(ID);
        if (!isOpenCypher && !idName.equals(expectedName) && !propertyColumns.isEmpty()) {
            notices.add("%s is read as %s, but property names keep their letter case: %s"
                    .formatted(
                            idName,
                            expectedName,
                            propertyColumns.stream().map(PropertyColumn::key).toList()));
        }
        for (PropertyColumn column : propertyColumns) {
            String systemName = "~" + column.key().toLowerCase(Locale.ROOT);
            if (SYSTEM_COLUMNS.contains(systemName) && !systemPositions.containsKey(systemName)) {
                notices.add("the header has no %s column, and \"%s\" is read as a property"
                        .formatted(systemName, column.key()));
            }
        }
        return notices;
    }

    /** Returns whether {@code row} is the header again in any spelling, as in files that were concatenated. */
    boolean isRepeatedIn(CsvRow row) {
        try {
            CsvHeader other = new CsvHeader(row, options, isExport);
            return other.systemPositions.equals(systemPositions)
                    && other.propertyColumns.equals(propertyColumns)
                    && other.readsEmptyStringAsBlank == readsEmptyStringAsBlank;
        } catch (StratagraphException invalidHeader) {
            return false;
        }
    }

    /** Throws a {@code StratagraphException} that names the cause if {@code row} is invalid. */
    LoadRow convertRow(CsvRow row) {
        int columnCount = header.fields().size();
        if (row.fields().size() > columnCount) {
            throw invalidRequest(
                    "the row has %d fields, but the header has %d; quote a value that contains the separator"
                            .formatted(row.fields().size(), columnCount));
        }
        for (int position = row.fields().size(); position < columnCount; position++) {
            if (!unnamedPositions.contains(position)) {
                throw invalidRequest(
                        "the row has %d fields, but the header has %d: the field for column \"%s\" is missing; a blank field needs its separator too"
                                .formatted(
                                        row.fields().size(),
                                        columnCount,
                                        header.fields().get(position)));
            }
        }
        for (int position : unnamedPositions) {
            if (position < row.fields().size() && getField(row, position) != null) {
                throw invalidRequest("column %d has a value but no header".formatted(position + 1));
            }
        }
        return isEdgeFile() ? convertEdge(row) : convertVertex(row);
    }

    private LoadRow convertVertex(CsvRow row) {
        List<LoadRow.Property> properties = new ArrayList<>(propertyColumns.size());
        for (PropertyColumn column : propertyColumns) {
            List<Object> values = getValues(row, column);
            if (!values.isEmpty()) {
                properties.add(new LoadRow.Property(column.key(), values, column.isSingle()));
            }
        }
        ElementId id = getId(row, ID, ID_TYPE);
        String label = getLabel(row);
        if (label == null
                && TOTALS_ROW_ID
                        .matcher(Objects.requireNonNull(getSystemField(row, ID)))
                        .matches()) {
            throw invalidRequest(
                    "the row looks like a spreadsheet's totals; delete it, or give it a ~label field if it is a vertex");
        }
        String json = getSystemField(row, PROPERTIES);
        return new LoadRow.VertexRow(
                id,
                label == null ? options.columnNames().defaultLabel() : label,
                properties,
                json == null ? Map.of() : TypedJson.parseVertexProperties(json));
    }

    private LoadRow convertEdge(CsvRow row) {
        Map<String, Object> properties = new LinkedHashMap<>();
        for (PropertyColumn column : propertyColumns) {
            getValues(row, column).forEach(value -> properties.put(column.key(), value));
        }
        String json = getSystemField(row, PROPERTIES);
        if (json != null) {
            properties.putAll(TypedJson.parseEdgeProperties(json));
        }
        String label = Objects.requireNonNullElse(
                getLabel(row), Objects.requireNonNullElse(options.columnNames().defaultLabel(), DEFAULT_EDGE_LABEL));
        ElementId source = getId(row, FROM, FROM_TYPE);
        ElementId target = getId(row, TO, TO_TYPE);
        if (IdType.parseName(getSystemField(row, ID_TYPE)) != IdType.GENERATED) {
            return new LoadRow.EdgeRow(
                    new EdgeRecord(new EdgeKey(source, label, target, getId(row, ID, ID_TYPE), true), properties));
        }
        EdgeKey key = EdgeKey.tryParseGeneratedId(Objects.requireNonNullElse(getSystemField(row, ID), ""));
        if (key == null || !key.equals(new EdgeKey(source, label, target, key.localId(), false))) {
            throw invalidRequest("the ~id field is not a generated id of an edge with this ~from, ~to and ~label");
        }
        return new LoadRow.ExportedEdgeRow(new EdgeRecord(key, properties));
    }

    private List<Object> getValues(CsvRow row, PropertyColumn column) {
        String field = getField(row, column.position());
        return field == null ? List.of() : column.parseValues(field);
    }

    private ElementId getId(CsvRow row, String columnName, String typeColumnName) {
        String id = getSystemField(row, columnName);
        if (id == null) {
            throw invalidRequest("the %s field is blank".formatted(columnName));
        }
        String typeName = getSystemField(row, typeColumnName);
        if (typeName == null
                && (!isExport || id.contains("E+"))
                && (!row.isFullyQuoted() || header.isFullyQuoted())
                && ROUNDED_ID.matcher(id).matches()) {
            throw invalidRequest(
                    "the %s field \"%s\" looks like a number that a spreadsheet rounded; export the column as text, or quote every field of the row, but not of the header, to keep this id"
                            .formatted(columnName, id));
        }
        return IdType.parseName(typeName).parseId(columnName, id);
    }

    private @Nullable String getLabel(CsvRow row) {
        String label = getSystemField(row, LABEL);
        if (label != null && label.isEmpty()) {
            throw invalidRequest("the ~label field is an empty string");
        }
        if (label == null || !label.contains(";")) {
            return label;
        }
        // An edge's label is no array, so neptune-export does not escape its semicolons.
        return isEdgeFile || !PropertyColumn.ARRAY_SEPARATOR.matcher(label).find()
                ? label.replace("\\;", ";")
                : getOnlyLabel(label);
    }

    private static String getOnlyLabel(String field) {
        List<String> labels =
                PropertyColumn.splitArray(field).stream().distinct().toList();
        if (labels.isEmpty()) {
            throw invalidRequest("the ~label field has only separators");
        }
        if (labels.size() > 1) {
            throw invalidRequest(
                    "the ~label field \"%s\" has several labels, but a vertex has one; keep one, put the others into a column such as labels:String[], and filter them with has('labels', ...)"
                            .formatted(field));
        }
        return labels.getFirst();
    }

    private @Nullable String getSystemField(CsvRow row, String columnName) {
        Integer position = systemPositions.get(columnName);
        return position == null ? null : getField(row, position);
    }

    private @Nullable String getField(CsvRow row, int position) {
        String field = row.fields().get(position);
        return field != null && field.isEmpty() && readsEmptyStringAsBlank ? null : field;
    }
}
