package io.stratagraph.front.server.wire;

import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.driver.MapKeyCheck;
import io.stratagraph.front.server.driver.WireDates;
import io.stratagraph.model.value.Dates;
import io.stratagraph.query.plan.value.Values;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.util.Date;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.shaded.jackson.core.JsonGenerator;
import org.apache.tinkerpop.shaded.jackson.databind.JsonSerializer;
import org.apache.tinkerpop.shaded.jackson.databind.SerializerProvider;
import org.apache.tinkerpop.shaded.jackson.databind.jsontype.TypeSerializer;
import org.apache.tinkerpop.shaded.jackson.databind.module.SimpleModule;

/** Jackson modules that change how TinkerPop's GraphSON mapper writes some types. */
public final class GraphSonModules {
    private GraphSonModules() {}

    /** Writes an {@link OffsetDateTime} as {@code g:Date}. */
    static SimpleModule createDateOnlyModule() {
        return new SimpleModule("stratagraph-date-only")
                .addSerializer(OffsetDateTime.class, new ConvertingSerializer<>(WireDates::toDate));
    }

    /** Writes an integer that JavaScript would round as a string of its digits. */
    static SimpleModule createJavaScriptModule() {
        return new SimpleModule("stratagraph-javascript")
                .addSerializer(Long.class, new JavaScriptIntegerSerializer())
                .addSerializer(BigInteger.class, new JavaScriptIntegerSerializer());
    }

    /**
     * Corrects plain JSON, in which TinkerPop writes a {@link Date} as a number, a binary key as its length, and a
     * {@link BulkSet} as a list of alternating items and counts.
     */
    static SimpleModule createPlainJsonModule() {
        JsonSerializer<Object> keySerializer = new JsonSerializer<>() {
            @Override
            public void serialize(Object key, JsonGenerator generator, SerializerProvider provider) throws IOException {
                generator.writeFieldName(MapKeyCheck.toJsonName(key));
            }
        };
        return new SimpleModule("stratagraph-plain-json")
                .addSerializer(Date.class, new ConvertingSerializer<>(Dates::toOffsetDateTime))
                .addSerializer(BulkSet.class, new JsonSerializer<Object>() {
                    @Override
                    public void serialize(Object items, JsonGenerator generator, SerializerProvider provider)
                            throws IOException {
                        // Throws if the repetitions exceed the limit of a value.
                        Values.estimateExpandedBytes(items);
                        generator.writeStartArray();
                        for (Object item : (BulkSet<?>) items) {
                            provider.defaultSerializeValue(item, generator);
                        }
                        generator.writeEndArray();
                    }
                })
                .addKeySerializer(Date.class, keySerializer)
                .addKeySerializer(ByteBuffer.class, keySerializer);
    }

    /** Writes no type tag for {@code T}. */
    private abstract static class UntaggedSerializer<T> extends JsonSerializer<T> {
        @Override
        public void serializeWithType(
                T value, JsonGenerator generator, SerializerProvider provider, TypeSerializer typeSerializer)
                throws IOException {
            serialize(value, generator, provider);
        }
    }

    private static final class ConvertingSerializer<T> extends UntaggedSerializer<T> {
        private final Function<T, Object> conversion;

        ConvertingSerializer(Function<T, Object> conversion) {
            this.conversion = conversion;
        }

        @Override
        public void serialize(T value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            provider.defaultSerializeValue(conversion.apply(value), generator);
        }
    }

    /** Omits the type tag, since JavaScript has one number type. */
    private static final class JavaScriptIntegerSerializer extends UntaggedSerializer<Number> {
        @Override
        public void serialize(Number value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            if (DriverProfile.isSafeInteger(value)) {
                generator.writeNumber(value.longValue());
            } else {
                generator.writeString(value.toString());
            }
        }
    }
}
