package io.stratagraph.front.server.wire;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.shaded.jackson.databind.JsonNode;
import org.apache.tinkerpop.shaded.jackson.databind.ObjectMapper;
import org.jspecify.annotations.Nullable;

/** Converts the JSON body of an HTTP request. An object with an {@code @type} member is GraphSON. */
final class HttpArguments {
    private HttpArguments() {}

    static Map<?, ?> decode(JsonNode body, ObjectMapper typedMapper) throws IOException {
        if (convertNode(body, typedMapper) instanceof Map<?, ?> arguments) {
            return arguments;
        }
        throw new IOException("the body must be a JSON object such as {\"gremlin\": \"g.V().count()\"}");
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
        if (node.isBoolean()) {
            return node.booleanValue();
        }
        return node.isNumber() ? node.numberValue() : node.textValue();
    }
}
