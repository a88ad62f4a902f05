package io.stratagraph.model.codec.typed;

import static io.stratagraph.model.codec.typed.CodecClass.BYTES_SLOT;
import static io.stratagraph.model.codec.typed.CodecClass.VALUE_SLOT;
import static io.stratagraph.model.codec.typed.CodecClass.describeType;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Generates the codec of a record: its components in order, of which a nullable one starts with a presence byte. */
final class RecordCodecs {
    /** What follows {@code read} and {@code write} in the names of the methods for a primitive, which is not boxed. */
    private static final Map<Class<?>, String> PRIMITIVE_SUFFIXES =
            Map.of(boolean.class, "Boolean", int.class, "VarInt", long.class, "VarLong", double.class, "Double");

    private record Component(
            String name,
            ClassDesc type,
            Codec<?> codec,
            @Nullable String primitiveSuffix) {}

    private RecordCodecs() {}

    static <T> Codec<T> generateCodec(Class<T> type) {
        List<Component> components = Arrays.stream(type.getRecordComponents())
                .map(component -> new Component(
                        component.getName(),
                        describeType(component.getType()),
                        createComponentCodec(component),
                        PRIMITIVE_SUFFIXES.get(component.getType())))
                .toList();
        CodecClass<T> codecClass = new CodecClass<>(type);
        return codecClass.createCodec(
                code -> emitEncodeBody(code, codecClass, describeType(type), components),
                code -> emitDecodeBody(code, codecClass, type, components));
    }

    private static void emitEncodeBody(
            CodeBuilder code, CodecClass<?> codecClass, ClassDesc type, List<Component> components) {
        code.aload(VALUE_SLOT).checkcast(type).astore(VALUE_SLOT);
        for (Component component : components) {
            Runnable valueLoader =
                    () -> code.aload(VALUE_SLOT).invokevirtual(type, component.name, MethodTypeDesc.of(component.type));
            if (component.primitiveSuffix == null) {
                codecClass.emitEncode(code, component.codec, valueLoader);
            } else {
                code.aload(BYTES_SLOT);
                valueLoader.run();
                code.invokevirtual(
                        CodecClass.WRITER,
                        "write" + component.primitiveSuffix,
                        MethodTypeDesc.of(ConstantDescs.CD_void, component.type));
            }
        }
        code.return_();
    }

    private static void emitDecodeBody(
            CodeBuilder code, CodecClass<?> codecClass, Class<?> type, List<Component> components) {
        Label start = code.newBoundLabel();
        code.new_(describeType(type)).dup();
        for (Component component : components) {
            if (component.primitiveSuffix == null) {
                codecClass.emitDecode(code, component.codec);
                code.checkcast(component.type);
            } else {
                code.aload(BYTES_SLOT)
                        .invokevirtual(
                                CodecClass.READER,
                                "read" + component.primitiveSuffix,
                                MethodTypeDesc.of(component.type));
            }
        }
        code.invokespecial(
                        describeType(type),
                        ConstantDescs.INIT_NAME,
                        MethodTypeDesc.of(
                                ConstantDescs.CD_void,
                                components.stream().map(Component::type).toList()))
                .areturn();
        Label handler = code.newBoundLabel();
        code.exceptionCatch(start, handler, handler, describeType(RuntimeException.class));
        codecClass.emitThrow(
                code,
                (RuntimeException cause) -> cause instanceof MalformedDataException
                        ? cause
                        : new MalformedDataException("Invalid components for type=" + type.getName(), cause));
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
}
