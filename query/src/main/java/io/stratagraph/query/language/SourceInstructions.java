package io.stratagraph.query.language;

import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.jspecify.annotations.Nullable;

/** Adds source instructions as the client sent them. {@link Bytecode#addSource} removes an earlier strategy of the same class, with its options. */
public final class SourceInstructions {
    private SourceInstructions() {}

    public static void appendSource(Bytecode target, String operator, @Nullable Object[] arguments) {
        Bytecode single = new Bytecode();
        single.addSource(operator, arguments);
        target.getSourceInstructions().addAll(single.getSourceInstructions());
    }
}
