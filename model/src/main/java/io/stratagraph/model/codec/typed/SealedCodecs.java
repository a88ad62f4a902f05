package io.stratagraph.model.codec.typed;

import static io.stratagraph.model.codec.typed.CodecClass.BYTES_SLOT;
import static io.stratagraph.model.codec.typed.CodecClass.VALUE_SLOT;
import static io.stratagraph.model.codec.typed.CodecClass.describeType;
import static java.lang.constant.ConstantDescs.CD_Integer;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import io.stratagraph.model.codec.Codec;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Generates the codec of a sealed interface: the index of the subtype in the {@code permits} clause, and then the subtype. */
final class SealedCodecs {
    private record Subtype(Class<?> type, Codec<?> codec) {}

    private SealedCodecs() {}

    static <T> Codec<T> generateCodec(Class<T> type) {
        List<Subtype> subtypes = Arrays.stream(type.getPermittedSubclasses())
                .map(subtype -> new Subtype(subtype, Codecs.forType(subtype)))
                .toList();
        CodecClass<T> codecClass = new CodecClass<>(type);
        return codecClass.createCodec(
                code -> emitEncodeBody(code, codecClass, type, subtypes),
                code -> emitDecodeBody(code, codecClass, type, subtypes));
    }

    private static void emitEncodeBody(
            CodeBuilder code, CodecClass<?> codecClass, Class<?> type, List<Subtype> subtypes) {
        for (int tag = 0; tag < subtypes.size(); tag++) {
            Label nextTest = code.newLabel();
            code.aload(VALUE_SLOT)
                    .instanceOf(describeType(subtypes.get(tag).type))
                    .ifeq(nextTest);
            code.aload(BYTES_SLOT)
                    .loadConstant(tag)
                    .invokevirtual(CodecClass.WRITER, "writeByte", MethodTypeDesc.of(CD_void, CD_int));
            codecClass.emitEncode(code, subtypes.get(tag).codec, () -> code.aload(VALUE_SLOT));
            code.return_().labelBinding(nextTest);
        }
        codecClass.emitThrow(
                code.aload(VALUE_SLOT),
                _ -> new IllegalArgumentException("The value is null or lacks type=" + type.getName()));
    }

    private static void emitDecodeBody(
            CodeBuilder code, CodecClass<?> codecClass, Class<?> type, List<Subtype> subtypes) {
        List<SwitchCase> cases = IntStream.range(0, subtypes.size())
                .mapToObj(tag -> SwitchCase.of(tag, code.newLabel()))
                .toList();
        Label unknownTag = code.newLabel();
        int tagSlot = code.allocateLocal(TypeKind.INT);
        code.aload(BYTES_SLOT)
                .invokevirtual(CodecClass.READER, "readByte", MethodTypeDesc.of(CD_int))
                .istore(tagSlot)
                .iload(tagSlot)
                .tableswitch(unknownTag, cases);
        for (SwitchCase switchCase : cases) {
            codecClass.emitDecode(code.labelBinding(switchCase.target()), subtypes.get(switchCase.caseValue()).codec);
            code.areturn();
        }
        code.labelBinding(unknownTag)
                .iload(tagSlot)
                .invokestatic(CD_Integer, "valueOf", MethodTypeDesc.of(CD_Integer, CD_int));
        codecClass.emitThrow(code, (Integer tag) -> Codecs.createTagError(tag, type));
    }
}
