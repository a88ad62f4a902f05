package io.stratagraph.client.load;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts elements to CSV rows that {@link CsvHeader} converts back, and adds a column whenever a row needs one. It uses the
 * columns that Neptune lacks only for what Neptune's format cannot hold.
 */
final class OutputLayout {
    /** Further keys go into {@code ~properties}, so that rare keys do not widen every row. */
    private static final int MAX_PROPERTY_COLUMN_COUNT = 256;

    private static final int NO_POSITION = -1;

    private final boolean isEdgeFile;
    private final List<String> header = new ArrayList<>();
    private final Map<String, Integer> systemPositions = new HashMap<>();
    private final Map<OutputColumn, Integer> propertyPositions = new HashMap<>();
    private final Set<String> propertyKeys = new HashSet<>();
    private @Nullable String[] row = new String[0];

    OutputLayout(boolean isEdgeFile) {
        this.isEdgeFile = isEdgeFile;
        for (String name : isEdgeFile
                ? List.of(CsvHeader.ID, CsvHeader.FROM, CsvHeader.TO, CsvHeader.LABEL)
                : List.of(CsvHeader.ID, CsvHeader.LABEL)) {
            systemPositions.put(name, addColumn(name));
        }
    }

    /** Returns the columns so far. An earlier row lacks the fields of later columns, which are blank. */
    List<String> getHeader() {
        return header;
    }

    @Nullable
    String[] convertVertex(VertexRecord vertex) {
        row = new String[header.size()];
        setId(CsvHeader.ID, CsvHeader.ID_TYPE, vertex.id());
        Map<String, List<PropertyValue>> otherProperties = new LinkedHashMap<>();
        vertex.properties().forEach((key, values) -> {
            int position = findPosition(OutputColumn.findForValues(key, values));
            if (position == NO_POSITION) {
                otherProperties.put(key, values);
            } else {
                row[position] = OutputColumn.formatValues(values);
            }
        });
        if (!otherProperties.isEmpty()) {
            setSystemField(CsvHeader.PROPERTIES, TypedJson.formatVertexProperties(otherProperties));
        }
        return finishRow(vertex.label(), IdType.of(vertex.id()));
    }

    @Nullable
    String[] convertEdge(EdgeRecord edge) {
        row = new String[header.size()];
        EdgeKey key = edge.key();
        if (key.supplied()) {
            setId(CsvHeader.ID, CsvHeader.ID_TYPE, key.localId());
        } else {
            setSystemField(CsvHeader.ID, key.toClientId().toString());
            setSystemField(CsvHeader.ID_TYPE, IdType.GENERATED.getName());
        }
        setId(CsvHeader.FROM, CsvHeader.FROM_TYPE, key.outVertex());
        setId(CsvHeader.TO, CsvHeader.TO_TYPE, key.inVertex());
        Map<String, Object> otherProperties = new LinkedHashMap<>();
        edge.properties().forEach((name, value) -> {
            int position = findPosition(OutputColumn.findForValue(name, value));
            if (position == NO_POSITION) {
                otherProperties.put(name, value);
            } else {
                row[position] = OutputColumn.formatValue(value);
            }
        });
        if (!otherProperties.isEmpty()) {
            setSystemField(CsvHeader.PROPERTIES, TypedJson.formatEdgeProperties(otherProperties));
        }
        return finishRow(key.label(), key.supplied() ? IdType.of(key.localId()) : IdType.GENERATED);
    }

    /** A row with the name of a system column needs an unquoted value to tell it from a header, and the id's type is one. */
    private @Nullable String[] finishRow(String label, IdType idType) {
        setSystemField(CsvHeader.LABEL, label.replace(";", "\\;"));
        for (String field : row) {
            if (field != null && containsSystemName(field)) {
                setSystemField(CsvHeader.ID_TYPE, idType.getName());
            }
        }
        return row;
    }

    /** May return true for other text. A tilde after a letter, as in every generated id, starts no name. */
    static boolean containsSystemName(String field) {
        for (int index = field.indexOf('~'); index >= 0; index = field.indexOf('~', index + 1)) {
            if (index == 0 || !Character.isLetter(field.charAt(index - 1))) {
                return true;
            }
        }
        return false;
    }

    /** The type also keeps an id such as 1E+10 from being taken for a rounded number. */
    private void setId(String column, String typeColumn, ElementId id) {
        String text = id.toString();
        setSystemField(column, text);
        if (!id.isString() || CsvHeader.ROUNDED_ID.matcher(text).matches()) {
            setSystemField(typeColumn, IdType.of(id).getName());
        }
    }

    private void setSystemField(String column, String text) {
        int position = systemPositions.computeIfAbsent(column, this::addColumn);
        row[position] = text;
    }

    private int findPosition(@Nullable OutputColumn column) {
        if (column == null) {
            return NO_POSITION;
        }
        Integer position = propertyPositions.get(column);
        if (position == null && propertyPositions.size() < MAX_PROPERTY_COLUMN_COUNT) {
            // An edge file has at most one column per key.
            boolean isAllowed = column.hasExactHeader() && (propertyKeys.add(column.key()) || !isEdgeFile);
            position = isAllowed ? addColumn(column.formatHeader()) : NO_POSITION;
            propertyPositions.put(column, position);
        }
        return position == null ? NO_POSITION : position;
    }

    private int addColumn(String name) {
        header.add(name);
        row = Arrays.copyOf(row, header.size());
        return header.size() - 1;
    }
}
