package io.stratagraph.front.server.wire;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.shaded.jackson.core.JsonParser;
import org.apache.tinkerpop.shaded.jackson.core.JsonToken;
import org.apache.tinkerpop.shaded.jackson.databind.JsonNode;
import org.apache.tinkerpop.shaded.jackson.databind.ObjectMapper;
import org.apache.tinkerpop.shaded.jackson.databind.node.ArrayNode;
import org.apache.tinkerpop.shaded.jackson.databind.node.JsonNodeFactory;
import org.apache.tinkerpop.shaded.jackson.databind.node.ObjectNode;
import org.apache.tinkerpop.shaded.jackson.databind.node.POJONode;
import org.apache.tinkerpop.shaded.jackson.databind.util.RawValue;
import org.jspecify.annotations.Nullable;

/** Converts the JSON body of an HTTP request. An object with an {@code @type} member is GraphSON. */
final class HttpArguments {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private HttpArguments() {}

    static Map<?, ?> decode(JsonParser body, ObjectMapper typedMapper) throws IOException {
        if (body.nextToken() == JsonToken.START_OBJECT
                && convertNode(readNode(body), typedMapper) instanceof Map<?, ?> arguments) {
            return arguments;
        }
        throw new IOException("the body must be a JSON object such as {\"gremlin\": \"g.V().count()\"}");
    }

    /** Keeps the text of each fraction, which a tree would round to a double before its type is known. */
    private static JsonNode readNode(JsonParser parser) throws IOException {
        if (parser.hasToken(JsonToken.START_OBJECT)) {
            ObjectNode object = NODES.objectNode();
            while (parser.nextToken() != JsonToken.END_OBJECT) {
                String name = parser.currentName();
                parser.nextToken();
                object.set(name, readNode(parser));
            }
            return object;
        }
        if (parser.hasToken(JsonToken.START_ARRAY)) {
            ArrayNode array = NODES.arrayNode();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                array.add(readNode(parser));
            }
            return array;
        }
        return switch (parser.currentToken()) {
            case VALUE_NUMBER_FLOAT -> NODES.rawValueNode(new RawValue(parser.getText()));
            case VALUE_NUMBER_INT -> NODES.pojoNode(parser.getNumberValue());
            case VALUE_STRING -> NODES.textNode(parser.getText());
            case VALUE_NULL -> NODES.nullNode();
            default -> NODES.booleanNode(parser.getBooleanValue());
        };
    }

    private static @Nullable Object convertNode(JsonNode node, ObjectMapper typedMapper) throws IOException {
        if (node.has("@type")) {
            return typedMapper.readValue(node.toString(), Object.class);
        }
        if (node.isObject()) {
            Map<String, @Nullable Object> members = new LinkedHashMap<>();
            for (Map.Entry<String, JsonNode> member : node.properties()) {
                members.put(member.getKey(), convertNode(member.getValue(), typedMapper));
            }
            return members;
        }
        if (node.isArray()) {
            List<@Nullable Object> items = new ArrayList<>(node.size());
            for (JsonNode item : node) {
                items.add(convertNode(item, typedMapper));
            }
            return items;
        }
        if (node instanceof POJONode number) {
            return number.getPojo() instanceof RawValue fraction
                    ? Double.valueOf(fraction.rawValue().toString())
                    : number.getPojo();
        }
        return node.isBoolean() ? (Object) node.booleanValue() : node.textValue();
    }
}
