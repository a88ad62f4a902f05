package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.operation.JsonEncoding;
import io.stratagraph.query.language.QueryLimits;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.shaded.jackson.core.JsonFactory;
import org.apache.tinkerpop.shaded.jackson.core.JsonParser;
import org.apache.tinkerpop.shaded.jackson.core.JsonToken;
import org.apache.tinkerpop.shaded.jackson.core.StreamReadConstraints;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one JSON request in a single pass. An object of {@code @type} and {@code @value} is a {@link GraphSonValues
 * typed value}.
 *
 * <p>TinkerPop's mapper is unfit for a client's input: it loads classes by name, reads an unknown type as a string,
 * truncates numbers, and has deserializers that never return if a value has the wrong shape.
 */
final class GraphSonDecoder {
    private static final String TYPE_MEMBER = "@type";
    private static final String VALUE_MEMBER = "@value";

    /** One level of Gremlin nesting takes up to 4 levels of JSON. */
    private static final StreamReadConstraints CONSTRAINTS = StreamReadConstraints.builder()
            .maxNestingDepth(4 * QueryLimits.MAX_NESTING_DEPTH + 8)
            .maxNumberLength(QueryLimits.MAX_NUMBER_DIGITS)
            .build();

    private final JsonParser parser;
    private int valueCount;

    private GraphSonDecoder(JsonParser parser) {
        this.parser = parser;
    }

    /** Decodes {@code input}, which must be exactly one object. */
    static Map<?, ?> decodeObject(ByteBuf input) throws IOException {
        JsonEncoding.requireUtf8(input);
        try (JsonParser parser = createParser(input)) {
            if (parser.nextToken() != JsonToken.START_OBJECT
                    || !(new GraphSonDecoder(parser).readValue() instanceof Map<?, ?> members)) {
                throw new IOException("the body must be a JSON object such as {\"gremlin\": \"g.V().count()\"}");
            }
            if (parser.nextToken() != null) {
                throw new IOException("the JSON object is followed by further input");
            }
            return members;
        }
    }

    /** Ignores what follows the first value of {@code input}. */
    static @Nullable Object decodeFirstValue(ByteBuf input) throws IOException {
        // Outside an array, the parser would require white space after a number.
        try (JsonParser parser = createParser(Unpooled.buffer().writeByte('[').writeBytes(input.slice()))) {
            parser.nextToken();
            return parser.nextToken() == null ? null : new GraphSonDecoder(parser).readValue();
        }
    }

    /** Finds the members of the header by their names, and creates no other value. */
    static RequestHeader decodeHeader(ByteBuf prefix) {
        UUID id = null;
        String operation = "";
        String saslResponse = null;
        try (JsonParser parser = createParser(prefix)) {
            boolean followsSaslKey = false;
            String member = "";
            while (parser.nextToken() != null) {
                String text = parser.getText();
                if (parser.hasToken(JsonToken.FIELD_NAME)
                        && parser.getParsingContext().getNestingDepth() == 1) {
                    member = text;
                } else if (parser.hasToken(JsonToken.VALUE_STRING) && !TYPE_MEMBER.equals(parser.currentName())) {
                    switch (member) {
                        case "requestId" -> id = UUID.fromString(text);
                        case "op" -> operation = text;
                        default -> saslResponse = followsSaslKey ? text : saslResponse;
                    }
                }
                // The key is a member name, or an item of a typed map.
                followsSaslKey = text.equals(Tokens.ARGS_SASL);
            }
        } catch (IOException | IllegalArgumentException _) {
            // The header has the members that precede the end of the prefix or the first error.
        }
        return new RequestHeader(id, operation, saslResponse);
    }

    /** A factory retains the member names that its parsers have read, so no two requests share one. */
    private static JsonParser createParser(ByteBuf input) throws IOException {
        return JsonFactory.builder()
                .streamReadConstraints(CONSTRAINTS)
                .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                .build()
                .createParser((InputStream) new ByteBufInputStream(input.duplicate()));
    }

    private @Nullable Object readValue() throws IOException {
        QueryLimits.checkValueCount(++valueCount);
        return switch (parser.currentToken()) {
            case START_OBJECT -> readObject();
            case START_ARRAY -> readArray();
            case VALUE_STRING -> parser.getText();
            case VALUE_NUMBER_INT -> parser.getNumberValue();
            case VALUE_NUMBER_FLOAT -> GraphSonNumbers.parseDouble(parser.getText());
            case VALUE_NULL -> null;
            default -> parser.getBooleanValue();
        };
    }

    private List<@Nullable Object> readArray() throws IOException {
        List<@Nullable Object> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            items.add(readValue());
        }
        return items;
    }

    private @Nullable Object readObject() throws IOException {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        // The type may follow the value, and a double would round the digits of a decimal.
        String fractionText = null;
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String name = parser.currentName();
            if (members.containsKey(name)) {
                throw new IOException("an object has two members named " + name);
            }
            if (parser.nextToken() == JsonToken.VALUE_NUMBER_FLOAT && name.equals(VALUE_MEMBER)) {
                fractionText = parser.getText();
                members.put(name, fractionText);
            } else {
                members.put(name, readValue());
            }
        }
        if (members.containsKey(TYPE_MEMBER) && members.containsKey(VALUE_MEMBER)) {
            if (members.size() > 2) {
                throw new IOException("an object with @type and @value has further members: " + members.keySet());
            }
            return GraphSonValues.createValue(String.valueOf(members.get(TYPE_MEMBER)), members.get(VALUE_MEMBER));
        }
        if (fractionText != null) {
            members.put(VALUE_MEMBER, GraphSonNumbers.parseDouble(fractionText));
        }
        return members;
    }
}
