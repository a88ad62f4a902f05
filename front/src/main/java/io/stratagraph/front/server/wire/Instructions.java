package io.stratagraph.front.server.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.jspecify.annotations.Nullable;

/**
 * Creates instructions through their private constructor. {@link Bytecode#addStep} copies the arguments twice, and every
 * collection among them, to convert arrays and traversals, which a decoded argument never is.
 */
final class Instructions {
    private static final MethodHandle CONSTRUCTOR = findConstructor();

    private Instructions() {}

    /** Returns an instruction that owns {@code arguments}. */
    static Instruction create(String operator, @Nullable Object[] arguments) {
        try {
            return (Instruction) CONSTRUCTOR.invokeExact(operator, arguments);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("The constructor of Instruction threw a checked exception", e);
        }
    }

    private static MethodHandle findConstructor() {
        try {
            return MethodHandles.privateLookupIn(Instruction.class, MethodHandles.lookup())
                    .findConstructor(
                            Instruction.class, MethodType.methodType(void.class, String.class, Object[].class));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This TinkerPop version lacks Instruction(String, Object[])", e);
        }
    }
}
