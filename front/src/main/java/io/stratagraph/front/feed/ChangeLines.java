package io.stratagraph.front.feed;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.protocol.feed.CommitHistory;
import io.stratagraph.protocol.feed.ElementChange;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.protocol.feed.TransactionChanges;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The JSON lines of one response. Every stored value has a form, so no transaction can block a reader. Not thread-safe. */
final class ChangeLines {
    private static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
            .rootValueSeparator((String) null)
            .build();
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    /** A page is divided into at most this many slices, which are formatted concurrently. */
    private static final int MAX_SLICE_COUNT = 4;

    private static final int MIN_SLICE_TRANSACTIONS = 256;

    /** The lines of consecutive transactions, and the cursor after the last transaction that was examined. */
    record Slice(byte[] bytes, int lineCount, FeedCursor cursor) {}

    private final ChangesQuery query;
    private final List<byte[]> sliceBytes = new ArrayList<>();
    private int byteCount;
    private int lineCount;

    ChangeLines(ChangesQuery query) {
        this.query = query;
    }

    int getLineCount() {
        return lineCount;
    }

    int getByteCount() {
        return byteCount;
    }

    byte[] toByteArray() {
        ByteBuffer joined = ByteBuffer.allocate(byteCount);
        sliceBytes.forEach(joined::put);
        return joined.array();
    }

    /** Returns consecutive parts of {@code page}, and only one if the query's limit or start time could depend on an earlier part. */
    List<FeedMerger.Page> dividePage(FeedMerger.Page page) {
        List<FeedMerger.Transaction> transactions = page.transactions();
        int size = transactions.size();
        if (size >= query.limit() - lineCount || (query.since() != null && lineCount == 0)) {
            return List.of(page);
        }
        int sliceSize = Math.max(MIN_SLICE_TRANSACTIONS, Math.ceilDiv(size, MAX_SLICE_COUNT));
        List<FeedMerger.Page> parts = new ArrayList<>();
        for (int start = 0; start < size; start += sliceSize) {
            List<FeedMerger.Transaction> part = transactions.subList(start, Math.min(size, start + sliceSize));
            FeedCursor cursor = start + sliceSize < size ? page.getCursorAfter(part.getLast()) : page.cursor();
            parts.add(new FeedMerger.Page(part, cursor, page.current()));
        }
        return parts;
    }

    /** Formats the transactions that the query selects, up to its limit. Calls may be concurrent with each other. */
    Slice formatSlice(FeedMerger.Page part, CommitHistory history) throws IOException {
        ByteArrayBuilder output = new ByteArrayBuilder();
        FeedCursor endCursor = part.cursor();
        int totalLineCount = lineCount;
        try (JsonGenerator json = FACTORY.createGenerator(output)) {
            for (FeedMerger.Transaction transaction : part.transactions()) {
                TransactionChanges decoded = TransactionChanges.decodeRecords(transaction.records());
                List<ElementChange> changes = query.labels().isEmpty()
                        ? decoded.changes()
                        : decoded.changes().stream()
                                .filter(change -> query.labels().contains(change.label()))
                                .toList();
                long epochMillis =
                        history.getEpochMillis(transaction.version().commitTimestamp(), decoded.epochMillis());
                boolean isEarly = totalLineCount == 0
                        && query.since() != null
                        && epochMillis < query.since().toEpochMilli();
                if (!changes.isEmpty() && !isEarly) {
                    FeedCursor cursor = part.getCursorAfter(transaction);
                    writeLine(json, cursor, new TransactionChanges(decoded.userName(), epochMillis, changes));
                    if (++totalLineCount == query.limit()) {
                        endCursor = cursor;
                        break;
                    }
                }
            }
        }
        return new Slice(output.toByteArray(), totalLineCount - lineCount, endCursor);
    }

    /** Adds the slices of one page, in order, and returns the cursor after them. */
    FeedCursor addSlices(List<Slice> slices) {
        for (Slice slice : slices) {
            sliceBytes.add(slice.bytes);
            byteCount += slice.bytes.length;
            lineCount += slice.lineCount;
        }
        return slices.getLast().cursor;
    }

    private static void writeLine(JsonGenerator json, FeedCursor cursor, TransactionChanges transaction)
            throws IOException {
        json.writeStartObject();
        json.writeStringField("cursor", cursor.toString());
        json.writeStringField(
                "transaction", HexFormat.of().toHexDigits(cursor.version().transactionId()));
        json.writeStringField("commit_time", TIME_FORMAT.format(Instant.ofEpochMilli(transaction.epochMillis())));
        writeField(json, "user", transaction.userName().isEmpty() ? null : transaction.userName());
        json.writeArrayFieldStart("changes");
        for (ElementChange change : transaction.changes()) {
            writeChange(json, change);
        }
        json.writeEndArray();
        json.writeEndObject();
        json.writeRaw('\n');
    }

    private static void writeChange(JsonGenerator json, ElementChange change) throws IOException {
        boolean isDeletion = change.operation() == ElementChange.Operation.DELETE;
        json.writeStartObject();
        json.writeStringField(
                "op",
                switch (change.operation()) {
                    case CREATE -> "create";
                    case UPDATE -> "update";
                    case DELETE -> "delete";
                });
        switch (change) {
            case ElementChange.Vertex vertex -> {
                json.writeStringField("element", "vertex");
                writeField(json, "id", vertex.id().toValue());
                json.writeStringField("label", vertex.label());
                if (!isDeletion) {
                    writeVertexProperties(json, vertex.properties());
                }
            }
            case ElementChange.Edge edge -> {
                json.writeStringField("element", "edge");
                writeField(json, "id", edge.key().toClientId());
                json.writeStringField("label", edge.label());
                writeField(json, "from", edge.key().outVertex().toValue());
                writeField(json, "to", edge.key().inVertex().toValue());
                if (!isDeletion) {
                    writeField(json, "properties", edge.properties());
                }
            }
        }
        if (change.operation() == ElementChange.Operation.UPDATE) {
            writeField(json, "removed_properties", change.removedKeys());
        }
        json.writeEndObject();
    }

    /** A key with several values or with meta-properties also gets the meta-properties of each value, which tells it from one list. */
    private static void writeVertexProperties(JsonGenerator json, Map<String, List<PropertyValue>> properties)
            throws IOException {
        boolean hasMetaField = false;
        json.writeObjectFieldStart("properties");
        for (Map.Entry<String, List<PropertyValue>> property : properties.entrySet()) {
            List<PropertyValue> values = property.getValue();
            writeField(
                    json,
                    property.getKey(),
                    values.size() == 1
                            ? values.getFirst().value()
                            : values.stream().map(PropertyValue::value).toList());
            hasMetaField |= needsMetaField(values);
        }
        json.writeEndObject();
        if (hasMetaField) {
            json.writeObjectFieldStart("meta_properties");
            for (Map.Entry<String, List<PropertyValue>> property : properties.entrySet()) {
                if (needsMetaField(property.getValue())) {
                    writeField(
                            json,
                            property.getKey(),
                            property.getValue().stream()
                                    .map(PropertyValue::metaProperties)
                                    .toList());
                }
            }
            json.writeEndObject();
        }
    }

    private static boolean needsMetaField(List<PropertyValue> values) {
        return values.size() != 1 || !values.getFirst().metaProperties().isEmpty();
    }

    private static void writeField(JsonGenerator json, String name, @Nullable Object value) throws IOException {
        json.writeFieldName(name);
        writeValue(json, value);
    }

    private static void writeValue(JsonGenerator json, @Nullable Object value) throws IOException {
        switch (value) {
            case null -> json.writeNull();
            case String text -> json.writeString(text);
            case Boolean flag -> json.writeBoolean(flag);
            case Long number -> json.writeNumber(number);
            case Double number -> json.writeNumber(number);
            case Float number -> json.writeNumber(number);
            case Number number -> json.writeNumber(number.toString());
            case Collection<?> items -> {
                json.writeStartArray();
                for (Object item : items) {
                    writeValue(json, item);
                }
                json.writeEndArray();
            }
            case Map<?, ?> map -> writeMap(json, map);
            default -> json.writeString(formatScalar(value));
        }
    }

    /** Writes an object if each key has a name of its own, and otherwise an array of {@code [key, value]} pairs. */
    private static void writeMap(JsonGenerator json, Map<?, ?> map) throws IOException {
        if (hasDistinctNames(map.keySet())) {
            json.writeStartObject();
            for (Map.Entry<?, ?> entry : map.entrySet()) {
                writeField(json, formatScalar(entry.getKey()), entry.getValue());
            }
            json.writeEndObject();
            return;
        }
        json.writeStartArray();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            writeValue(json, Arrays.asList(entry.getKey(), entry.getValue()));
        }
        json.writeEndArray();
    }

    private static boolean hasDistinctNames(Set<?> keys) {
        for (Object key : keys) {
            if (!(key instanceof String)) {
                return keys.stream().noneMatch(other -> other instanceof Collection || other instanceof Map)
                        && keys.stream()
                                        .map(ChangeLines::formatScalar)
                                        .distinct()
                                        .count()
                                == keys.size();
            }
        }
        return true;
    }

    private static String formatScalar(@Nullable Object value) {
        return switch (value) {
            case Date date -> TIME_FORMAT.format(date.toInstant());
            case OffsetDateTime time -> DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time);
            case ByteBuffer buffer -> {
                byte[] bytes = new byte[buffer.remaining()];
                buffer.duplicate().get(bytes);
                yield Base64.getEncoder().encodeToString(bytes);
            }
            case null, default -> String.valueOf(value);
        };
    }
}
