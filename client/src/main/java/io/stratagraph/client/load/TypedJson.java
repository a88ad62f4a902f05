package io.stratagraph.client.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.PropertyValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of the {@code ~properties} column, which holds every storable property exactly.
 *
 * <pre>
 * vertex properties = {key: [{"value": value, "id": value, "properties": edge properties}, ...], ...}
 * edge properties   = {key: value, ...}
 * value             = {type: text} | {"List" or "Set": [value or null, ...]} | {"Map": [key, value, key, value, ...]}
 * </pre>
 */
final class TypedJson {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private static final ObjectMapper MAPPER = new ObjectMapper()
            .enable(
                    DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                    DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY);

    private TypedJson() {}

    static String formatVertexProperties(Map<String, List<PropertyValue>> properties) {
        ObjectNode result = NODES.objectNode();
        properties.forEach((key, values) -> {
            ArrayNode items = result.putArray(key);
            for (PropertyValue value : values) {
                ObjectNode item = items.addObject().set("value", formatValue(value.value()));
                if (value.id() != null) {
                    item.set("id", formatValue(value.id()));
                }
                if (!value.metaProperties().isEmpty()) {
                    item.set("properties", formatProperties(value.metaProperties()));
                }
            }
        });
        return result.toString();
    }

    static String formatEdgeProperties(Map<String, Object> properties) {
        return formatProperties(properties).toString();
    }

    static Map<String, List<PropertyValue>> parseVertexProperties(String json) {
        return parseField(
                json,
                items -> getItems(items).map(TypedJson::parsePropertyValue).toList());
    }

    static Map<String, Object> parseEdgeProperties(String json) {
        return parseField(json, TypedJson::parseValue);
    }

    private static JsonNode formatProperties(Map<String, Object> properties) {
        ObjectNode result = NODES.objectNode();
        properties.forEach((key, value) -> result.set(key, formatValue(value)));
        return result;
    }

    private static JsonNode formatValue(@Nullable Object value) {
        ObjectNode result = NODES.objectNode();
        return switch (value) {
            case null -> NODES.nullNode();
            case Collection<?> items ->
                result.set(
                        items instanceof Set ? "Set" : "List",
                        NODES.arrayNode()
                                .addAll(items.stream()
                                        .map(TypedJson::formatValue)
                                        .toList()));
            case Map<?, ?> map -> {
                ArrayNode items = result.putArray("Map");
                map.forEach((key, item) -> items.add(formatValue(key)).add(formatValue(item)));
                yield result;
            }
            case ByteBuffer bytes ->
                result.put(
                        "Binary",
                        StandardCharsets.US_ASCII
                                .decode(Base64.getEncoder().encode(bytes.duplicate()))
                                .toString());
            // A character can be half of a surrogate pair, which UTF-8 cannot hold.
            case Character character -> result.put("Character", Integer.toString(character));
            case Date date -> result.put("Date", date.toInstant().toString());
            default -> result.put(value.getClass().getSimpleName(), value.toString());
        };
    }

    private static <V> Map<String, V> parseField(String json, Function<JsonNode, V> valueParser) {
        try {
            return parseObject(MAPPER.readTree(json), valueParser);
        } catch (JsonProcessingException | IllegalArgumentException | DateTimeException exception) {
            throw StratagraphException.invalidRequest("the ~properties field is invalid: " + exception.getMessage());
        }
    }

    private static <V> Map<String, V> parseObject(JsonNode node, Function<JsonNode, V> valueParser) {
        requireForm(node.isObject(), "an object");
        Map<String, V> result = new LinkedHashMap<>();
        node.properties().forEach(entry -> result.put(entry.getKey(), valueParser.apply(entry.getValue())));
        return result;
    }

    private static PropertyValue parsePropertyValue(JsonNode item) {
        return new PropertyValue(
                parseValue(item.path("value")),
                item.has("id") ? parseValue(item.get("id")) : null,
                item.has("properties") ? parseObject(item.get("properties"), TypedJson::parseValue) : Map.of());
    }

    private static Object parseValue(JsonNode node) {
        requireForm(node.isObject() && node.size() == 1, "a value such as {\"Long\":\"1\"}");
        String type = node.fieldNames().next();
        JsonNode content = node.get(type);
        return switch (type) {
            case "List" -> parseItems(content);
            case "Set" -> new LinkedHashSet<>(parseItems(content));
            case "Map" -> {
                List<@Nullable Object> items = parseItems(content);
                requireForm(items.size() % 2 == 0, "a value for each key of a Map");
                Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
                for (int index = 0; index < items.size(); index += 2) {
                    map.put(items.get(index), items.get(index + 1));
                }
                yield map;
            }
            default -> {
                requireForm(content.isTextual(), "a string for the type " + type);
                yield parseScalar(type, content.textValue());
            }
        };
    }

    private static Object parseScalar(String type, String text) {
        return switch (type) {
            case "String" -> text;
            case "Boolean" -> {
                requireForm(text.equals("true") || text.equals("false"), "true or false");
                yield Boolean.valueOf(text);
            }
            case "Byte" -> Byte.valueOf(text);
            case "Short" -> Short.valueOf(text);
            case "Integer" -> Integer.valueOf(text);
            case "Long" -> Long.valueOf(text);
            case "Float" -> Float.valueOf(text);
            case "Double" -> Double.valueOf(text);
            case "BigInteger" -> new BigInteger(text);
            case "BigDecimal" -> new BigDecimal(text);
            case "Character" -> {
                int codeUnit = Integer.parseInt(text);
                requireForm(Character.isBmpCodePoint(codeUnit), "a Character from 0 to 65535");
                yield (char) codeUnit;
            }
            case "UUID" -> UUID.fromString(text);
            case "OffsetDateTime" -> OffsetDateTime.parse(text);
            case "Date" -> Date.from(Instant.parse(text));
            case "Duration" -> Duration.parse(text);
            case "Binary" -> ByteBuffer.wrap(Base64.getDecoder().decode(text));
            default -> throw new IllegalArgumentException("unknown type " + type);
        };
    }

    private static List<@Nullable Object> parseItems(JsonNode array) {
        List<@Nullable Object> items = new ArrayList<>();
        getItems(array).forEach(item -> items.add(item.isNull() ? null : parseValue(item)));
        return items;
    }

    private static Stream<JsonNode> getItems(JsonNode array) {
        requireForm(array.isArray(), "an array");
        return array.valueStream();
    }

    private static void requireForm(boolean hasForm, String expectedForm) {
        if (!hasForm) {
            throw new IllegalArgumentException("expected " + expectedForm);
        }
    }
}
