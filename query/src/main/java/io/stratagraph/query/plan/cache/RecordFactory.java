package io.stratagraph.query.plan.cache;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Calls the canonical constructor of one public record class. A hidden class does that in a few instructions, where reflection takes hundreds. */
abstract class RecordFactory {
    private static final ClassDesc SELF = describeType(RecordFactory.class);
    private static final MethodTypeDesc CREATE =
            MethodTypeDesc.of(CD_Object, CD_Object.arrayType(), CD_int.arrayType());

    private static final ClassValue<RecordFactory> FACTORIES = new ClassValue<>() {
        @Override
        protected RecordFactory computeValue(Class<?> recordClass) {
            return defineFactory(recordClass);
        }
    };

    static RecordFactory getFactory(Class<?> recordClass) {
        return FACTORIES.get(recordClass);
    }

    /** Returns the record whose component {@code i} is {@code objects[indexes[i]]}. */
    abstract Object createRecord(@Nullable Object[] objects, int[] indexes);

    private static RecordFactory defineFactory(Class<?> recordClass) {
        byte[] classFile = ClassFile.of()
                .build(
                        ClassDesc.of(RecordFactory.class.getName() + "$" + recordClass.getSimpleName()),
                        builder -> builder.withSuperclass(SELF)
                                .withFlags(ClassFile.ACC_FINAL)
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        0,
                                        code -> code.aload(0)
                                                .invokespecial(SELF, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody("createRecord", CREATE, 0, code -> emitCreation(code, recordClass)));
        try {
            return (RecordFactory) MethodHandles.lookup()
                    .defineHiddenClass(classFile, true)
                    .lookupClass()
                    .getDeclaredConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Cannot define the factory of recordClass=" + recordClass.getName(), e);
        }
    }

    private static void emitCreation(CodeBuilder code, Class<?> recordClass) {
        Class<?>[] types = Arrays.stream(recordClass.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        MethodType constructor = MethodType.methodType(void.class, types);
        code.new_(describeType(recordClass)).dup();
        for (int index = 0; index < types.length; index++) {
            ClassDesc boxedType = describeType(constructor.wrap().parameterType(index));
            code.aload(1).aload(2).loadConstant(index).iaload().aaload().checkcast(boxedType);
            if (types[index].isPrimitive()) {
                code.invokevirtual(
                        boxedType, types[index].getName() + "Value", MethodTypeDesc.of(describeType(types[index])));
            }
        }
        code.invokespecial(
                        describeType(recordClass),
                        INIT_NAME,
                        constructor.describeConstable().orElseThrow())
                .areturn();
    }

    private static ClassDesc describeType(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }
}
