package io.stratagraph.model.codec.typed;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Builds the hidden class of one derived codec. The codecs that it calls are constants of that class, so the JIT compiler binds and
 * inlines each call as in a hand-written codec. Code that all types share would make an interface call per component; see
 * journal/decisions/write-path-on-storage.md.
 */
final class CodecClass<T> {
    static final ClassDesc WRITER = describeType(ByteWriter.class);
    static final ClassDesc READER = describeType(ByteReader.class);

    /** The local variable with the {@link ByteWriter} of {@code encode}, or the {@link ByteReader} of {@code decode}. */
    static final int BYTES_SLOT = 1;

    /** The local variable with the value of {@code encode}. */
    static final int VALUE_SLOT = 2;

    private static final ClassDesc CODEC = describeType(Codec.class);
    private static final ClassDesc FUNCTION = describeType(Function.class);
    private static final MethodTypeDesc ENCODE = MethodTypeDesc.of(CD_void, WRITER, CD_Object);
    private static final MethodTypeDesc DECODE = MethodTypeDesc.of(CD_Object, READER);

    private final List<Object> constants = new ArrayList<>();
    private final Class<T> type;
    private final ClassDesc name;

    CodecClass(Class<T> type) {
        this.type = type;
        this.name = ClassDesc.of(type.getName() + "$$Codec");
    }

    static ClassDesc describeType(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    /** Emits a call that encodes the object which {@code valueLoader} pushes. */
    void emitEncode(CodeBuilder code, Codec<?> codec, Runnable valueLoader) {
        emitConstant(code, codec, CODEC).aload(BYTES_SLOT);
        valueLoader.run();
        code.invokeinterface(CODEC, "encode", ENCODE);
    }

    /** Emits a call that pushes a decoded object. */
    void emitDecode(CodeBuilder code, Codec<?> codec) {
        emitConstant(code, codec, CODEC).aload(BYTES_SLOT).invokeinterface(CODEC, "decode", DECODE);
    }

    /** Emits code that throws the result of {@code errorFactory} for the object on top of the stack. */
    void emitThrow(CodeBuilder code, Function<?, RuntimeException> errorFactory) {
        emitConstant(code, errorFactory, FUNCTION)
                .swap()
                .invokeinterface(FUNCTION, "apply", MethodTypeDesc.of(CD_Object, CD_Object))
                .checkcast(describeType(RuntimeException.class))
                .athrow();
    }

    /** Defines the class with access to the private members of the type, and returns its instance. */
    @SuppressWarnings("unchecked")
    Codec<T> createCodec(Consumer<CodeBuilder> encodeBody, Consumer<CodeBuilder> decodeBody) {
        byte[] classFile = ClassFile.of()
                .build(
                        name,
                        builder -> addConstantFields(builder.withFlags(ClassFile.ACC_FINAL | ClassFile.ACC_PUBLIC)
                                .withInterfaceSymbols(CODEC)
                                .withMethodBody(
                                        ConstantDescs.INIT_NAME,
                                        ConstantDescs.MTD_void,
                                        ClassFile.ACC_PUBLIC,
                                        code -> code.aload(0)
                                                .invokespecial(
                                                        CD_Object, ConstantDescs.INIT_NAME, ConstantDescs.MTD_void)
                                                .return_())
                                .withMethodBody("encode", ENCODE, ClassFile.ACC_PUBLIC, encodeBody)
                                .withMethodBody("decode", DECODE, ClassFile.ACC_PUBLIC, decodeBody)));
        try {
            return (Codec<T>) MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClassWithClassData(classFile, List.copyOf(constants), true, ClassOption.NESTMATE)
                    .lookupClass()
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot define the codec of type=" + type.getName(), e);
        }
    }

    /**
     * The constant is a static field, which the class initializer sets. The JIT compiler refuses a method with an unresolved dynamic
     * constant, as on a branch that has not run.
     */
    private CodeBuilder emitConstant(CodeBuilder code, Object constant, ClassDesc constantType) {
        constants.add(constant);
        return code.getstatic(name, getFieldName(constants.size() - 1), CD_Object)
                .checkcast(constantType);
    }

    private void addConstantFields(ClassBuilder builder) {
        for (int index = 0; index < constants.size(); index++) {
            builder.withField(getFieldName(index), CD_Object, ClassFile.ACC_STATIC | ClassFile.ACC_FINAL);
        }
        builder.withMethodBody(ConstantDescs.CLASS_INIT_NAME, ConstantDescs.MTD_void, ClassFile.ACC_STATIC, code -> {
            for (int index = 0; index < constants.size(); index++) {
                code.ldc(DynamicConstantDesc.ofNamed(
                                ConstantDescs.BSM_CLASS_DATA_AT, ConstantDescs.DEFAULT_NAME, CD_Object, index))
                        .putstatic(name, getFieldName(index), CD_Object);
            }
            code.return_();
        });
    }

    private static String getFieldName(int index) {
        return "CONSTANT_" + index;
    }
}
