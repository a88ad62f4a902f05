package io.stratagraph.model.codec.typed;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as its components in order; a nullable component starts with a presence byte.
 *
 * <p>Each direction is one method handle with the component codecs bound in. The JVM compiles a hot handle with those
 * as constants, so accessors, codecs and the constructor are inlined as in a hand-written codec. A handle is built on
 * first use, since a process uses few of its message types.
 */
final class RecordCodec<T> implements Codec<T> {
    private static final MethodHandle ENCODE =
            findCodecMethod("encode", MethodType.methodType(void.class, ByteWriter.class, Object.class));
    private static final MethodHandle DECODE =
            findCodecMethod("decode", MethodType.methodType(Object.class, ByteReader.class));

    private final Class<T> type;
    private final List<Codec<Object>> componentCodecs;

    // Threads may race to build a handle; handles are immutable and equivalent.
    private @Nullable MethodHandle encoder;
    private @Nullable MethodHandle decoder;

    RecordCodec(Class<T> type) {
        this.type = type;
        this.componentCodecs = Arrays.stream(type.getRecordComponents())
                .map(RecordCodec::createComponentCodec)
                .toList();
    }

    @Override
    public void encode(ByteWriter writer, T value) {
        MethodHandle handle = encoder;
        try {
            if (handle == null) {
                handle = createEncoder();
                encoder = handle;
            }
            handle.invokeExact(writer, (Object) value);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new LinkageError("Cannot encode type=" + type.getName(), e);
        }
    }

    @Override
    @SuppressWarnings("unchecked")
    public T decode(ByteReader reader) {
        MethodHandle handle = decoder;
        try {
            if (handle == null) {
                handle = createDecoder();
                decoder = handle;
            }
            return (T) (Object) handle.invokeExact(reader);
        } catch (MalformedDataException | Error e) {
            throw e;
        } catch (RuntimeException e) {
            throw new MalformedDataException("Invalid components for type=" + type.getName(), e);
        } catch (Throwable e) {
            throw new LinkageError("Cannot decode type=" + type.getName(), e);
        }
    }

    /** Returns a handle of type {@code (ByteWriter, Object) void}. */
    private MethodHandle createEncoder() throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        MethodHandle result = MethodHandles.empty(MethodType.methodType(void.class, ByteWriter.class, Object.class));
        for (int index = components.length - 1; index >= 0; index--) {
            Method accessor = components[index].getAccessor();
            accessor.setAccessible(true);
            MethodHandle getter = MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
            MethodHandle encodeComponent =
                    MethodHandles.filterArguments(ENCODE.bindTo(componentCodecs.get(index)), 1, getter);
            result = MethodHandles.foldArguments(result, encodeComponent);
        }
        return result;
    }

    /** Returns a handle of type {@code (ByteReader) Object}. Argument filters run from left to right. */
    private MethodHandle createDecoder() throws ReflectiveOperationException {
        Constructor<T> constructor = type.getDeclaredConstructor(Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        int componentCount = componentCodecs.size();
        MethodHandle fromReaders = MethodHandles.filterArguments(
                MethodHandles.lookup()
                        .unreflectConstructor(constructor)
                        .asType(MethodType.genericMethodType(componentCount)),
                0,
                componentCodecs.stream().map(DECODE::bindTo).toArray(MethodHandle[]::new));
        return MethodHandles.permuteArguments(
                fromReaders, MethodType.methodType(Object.class, ByteReader.class), new int[componentCount]);
    }

    @SuppressWarnings("NullAway") // The codec of a nullable component decodes to null.
    private static Codec<Object> createComponentCodec(RecordComponent component) {
        Codec<Object> codec = Codecs.forAnnotatedType(component.getAnnotatedType());
        if (!component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
            return codec;
        }
        return Codec.of(
                (writer, value) -> {
                    writer.writeBoolean(value != null);
                    if (value != null) {
                        codec.encode(writer, value);
                    }
                },
                reader -> reader.readBoolean() ? codec.decode(reader) : null);
    }

    private static MethodHandle findCodecMethod(String name, MethodType methodType) {
        try {
            return MethodHandles.lookup().findVirtual(Codec.class, name, methodType);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Codec has no method=" + name, e);
        }
    }
}
