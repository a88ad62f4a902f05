package io.stratagraph.front.server.wire;

import java.io.IOException;
import org.apache.tinkerpop.shaded.jackson.core.JsonGenerator;
import org.apache.tinkerpop.shaded.jackson.databind.JsonSerializable;
import org.apache.tinkerpop.shaded.jackson.databind.SerializerProvider;
import org.apache.tinkerpop.shaded.jackson.databind.jsontype.TypeSerializer;

/**
 * A result that is invalid on purpose, so that the Python driver raises an exception that quotes {@code text}. It is a
 * {@code Direction} in GraphBinary. In GraphSON, whose reader ignores an unknown constant, it is a double.
 */
public record UnreadableValue(String text) implements JsonSerializable {
    @Override
    public void serialize(JsonGenerator generator, SerializerProvider provider) throws IOException {
        generator.writeStartObject();
        generator.writeStringField("@type", "g:Double");
        generator.writeStringField("@value", text);
        generator.writeEndObject();
    }

    @Override
    public void serializeWithType(JsonGenerator generator, SerializerProvider provider, TypeSerializer typeSerializer)
            throws IOException {
        serialize(generator, provider);
    }
}
