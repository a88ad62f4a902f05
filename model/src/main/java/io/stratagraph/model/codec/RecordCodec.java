package io.stratagraph.model.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components in order; a nullable component starts with a presence byte. */
final class RecordCodec<T> implements Codec<T> {
    private record Component(Method accessor, Codec<Object> codec, boolean nullable) {}

    private final Constructor<T> constructor;
    private final Component[] components;

    RecordCodec(Class<T> type) {
        RecordComponent[] declared = type.getRecordComponents();
        components = Arrays.stream(declared).map(RecordCodec::createComponent).toArray(Component[]::new);
        try {
            constructor = type.getDeclaredConstructor(
                    Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
        } catch (NoSuchMethodException e) {
            throw new LinkageError("No canonical constructor in type=" + type.getName(), e);
        }
        constructor.setAccessible(true);
    }

    private static Component createComponent(RecordComponent declared) {
        Method accessor = declared.getAccessor();
        accessor.setAccessible(true);
        return new Component(
                accessor,
                Codecs.forAnnotatedType(declared.getAnnotatedType()),
                declared.getAnnotatedType().isAnnotationPresent(Nullable.class));
    }

    @Override
    public void encode(ByteWriter writer, T value) {
        for (Component component : components) {
            Object componentValue;
            try {
                componentValue = component.accessor.invoke(value);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Cannot call accessor=" + component.accessor, e);
            }
            if (component.nullable) {
                writer.writeBoolean(componentValue != null);
                if (componentValue == null) {
                    continue;
                }
            }
            component.codec.encode(writer, componentValue);
        }
    }

    @Override
    public T decode(ByteReader reader) {
        Object[] arguments = new Object[components.length];
        for (int i = 0; i < arguments.length; i++) {
            if (!components[i].nullable || reader.readBoolean()) {
                arguments[i] = components[i].codec.decode(reader);
            }
        }
        try {
            return constructor.newInstance(arguments);
        } catch (ReflectiveOperationException e) {
            throw new MalformedDataException("Invalid arguments for constructor=" + constructor, e);
        }
    }
}
