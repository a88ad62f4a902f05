package io.stratagraph.model.codec.typed;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives codecs from type declarations.
 *
 * <ul>
 *   <li>A type with a static field {@code CODEC} uses that field.
 *   <li>A record is its components in order. A component may be a primitive, {@code String}, {@code byte[]}, {@code
 *       long[]}, {@code List}, {@code Map}, {@code Object} (a property value) or another derivable type, and may be
 *       {@code @Nullable}.
 *   <li>An enum is its ordinal. A sealed interface is the index of the subtype in its {@code permits} clause and then
 *       the subtype, so a stored one must have an explicit clause.
 * </ul>
 *
 * <p>The order of components, constants and subtypes is therefore part of the format. Types must not be recursive.
 */
public final class Codecs {
    public static final Codec<String> STRING = Codec.of(ByteWriter::writeString, ByteReader::readName);

    private static final Codec<Boolean> BOOLEAN = Codec.of(ByteWriter::writeBoolean, ByteReader::readBoolean);
    private static final Codec<Integer> INT = Codec.of(ByteWriter::writeVarInt, ByteReader::readVarInt);
    private static final Codec<Long> LONG = Codec.of(ByteWriter::writeVarLong, ByteReader::readVarLong);
    private static final Codec<Double> DOUBLE = Codec.of(ByteWriter::writeDouble, ByteReader::readDouble);

    private static final Map<Class<?>, Codec<?>> BUILT_IN = Map.ofEntries(
            Map.entry(boolean.class, BOOLEAN),
            Map.entry(Boolean.class, BOOLEAN),
            Map.entry(int.class, INT),
            Map.entry(Integer.class, INT),
            Map.entry(long.class, LONG),
            Map.entry(Long.class, LONG),
            Map.entry(double.class, DOUBLE),
            Map.entry(Double.class, DOUBLE),
            Map.entry(String.class, STRING),
            Map.entry(byte[].class, Codec.of(ByteWriter::writeBytes, ByteReader::readBytes)),
            Map.entry(long[].class, Codec.of(Codecs::writeLongArray, Codecs::readLongArray)),
            Map.entry(Object.class, ValueCodec.INSTANCE));

    /** A type has one generated class, which is compiled once however many messages contain the type. */
    private static final ClassValue<Codec<?>> DERIVED = new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
            return deriveCodec(type);
        }
    };

    private Codecs() {}

    @SuppressWarnings("unchecked")
    public static <T> Codec<T> forType(Class<T> type) {
        Codec<?> codec = BUILT_IN.get(type);
        if (codec == null) {
            codec = findDeclaredCodec(type);
        }
        return (Codec<T>) (codec == null ? DERIVED.get(type) : codec);
    }

    public static <T> Codec<List<T>> forList(Codec<T> elementCodec) {
        return Codec.of(
                (writer, values) -> writer.writeList(values, elementCodec), reader -> reader.readList(elementCodec));
    }

    /** Returns a codec that keeps the iteration order of a map. */
    public static <K, V> Codec<Map<K, V>> forMap(Codec<K> keyCodec, Codec<V> valueCodec) {
        return Codec.of(
                (writer, map) -> {
                    writer.writeVarInt(map.size());
                    map.forEach((key, value) -> {
                        keyCodec.encode(writer, key);
                        valueCodec.encode(writer, value);
                    });
                },
                reader -> {
                    int count = reader.readCount();
                    Map<K, V> map = count == 0 ? Map.of() : LinkedHashMap.newLinkedHashMap(count);
                    for (int i = 0; i < count; i++) {
                        map.put(keyCodec.decode(reader), valueCodec.decode(reader));
                    }
                    return map;
                });
    }

    @SuppressWarnings("unchecked")
    static Codec<Object> forAnnotatedType(AnnotatedType type) {
        if (!(type instanceof AnnotatedParameterizedType parameterized)) {
            return (Codec<Object>) forType((Class<?>) type.getType());
        }
        AnnotatedType[] arguments = parameterized.getAnnotatedActualTypeArguments();
        Object rawType = ((ParameterizedType) type.getType()).getRawType();
        Codec<?> codec;
        if (rawType.equals(List.class)) {
            codec = forList(forAnnotatedType(arguments[0]));
        } else if (rawType.equals(Map.class)) {
            codec = forMap(forAnnotatedType(arguments[0]), forAnnotatedType(arguments[1]));
        } else {
            throw new IllegalArgumentException("Cannot derive a codec for type=" + type);
        }
        return (Codec<Object>) codec;
    }

    /** Returns null also while the type's own initializer is deriving its {@code CODEC}. */
    private static @Nullable Codec<?> findDeclaredCodec(Class<?> type) {
        for (Field field : type.getDeclaredFields()) {
            if (field.getName().equals("CODEC")) {
                try {
                    field.setAccessible(true);
                    return (Codec<?>) field.get(null);
                } catch (IllegalAccessException e) {
                    throw new LinkageError("Cannot read CODEC of type=" + type.getName(), e);
                }
            }
        }
        return null;
    }

    private static <T> Codec<T> deriveCodec(Class<T> type) {
        if (type.isRecord()) {
            return RecordCodecs.generateCodec(type);
        }
        if (type.isEnum()) {
            List<T> constants = List.of(type.getEnumConstants());
            return Codec.of(
                    (writer, value) -> writer.writeByte(((Enum<?>) value).ordinal()),
                    reader -> readTagged(reader, constants, type));
        }
        if (type.isSealed()) {
            return SealedCodecs.generateCodec(type);
        }
        throw new IllegalArgumentException("Cannot derive a codec for type=" + type.getName());
    }

    private static <T> T readTagged(ByteReader reader, List<T> choices, Class<?> type) {
        int tag = reader.readByte();
        if (tag >= choices.size()) {
            throw createTagError(tag, type);
        }
        return choices.get(tag);
    }

    static MalformedDataException createTagError(int tag, Class<?> type) {
        return new MalformedDataException("Unknown tag=%d for type=%s".formatted(tag, type.getSimpleName()));
    }

    private static void writeLongArray(ByteWriter writer, long[] values) {
        writer.writeVarInt(values.length);
        for (long value : values) {
            writer.writeVarLong(value);
        }
    }

    private static long[] readLongArray(ByteReader reader) {
        long[] values = new long[reader.readCount()];
        for (int i = 0; i < values.length; i++) {
            values[i] = reader.readVarLong();
        }
        return values;
    }
}
