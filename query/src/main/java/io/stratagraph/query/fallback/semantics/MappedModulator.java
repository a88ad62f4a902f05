package io.stratagraph.query.fallback.semantics;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.AbstractLambdaTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.IdentityTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.ByModulating;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.jspecify.annotations.Nullable;

/** A {@code by()} modulator that applies a function to the result of another one. */
final class MappedModulator extends AbstractLambdaTraversal<Object, Object> {
    private final UnaryOperator<@Nullable Object> function;

    MappedModulator(Traversal.Admin<?, ?> modulator, UnaryOperator<Object> function) {
        this(result -> result == null ? null : function.apply(result), modulator);
    }

    @SuppressWarnings("unchecked")
    private MappedModulator(UnaryOperator<@Nullable Object> nullSafeFunction, Traversal.Admin<?, ?> modulator) {
        this.bypassTraversal = (Traversal.Admin<Object, Object>) modulator;
        this.function = nullSafeFunction;
    }

    /** Returns {@code modulator} with each of its results, null included, passed to {@code check}. */
    static MappedModulator addCheck(Traversal.Admin<?, ?> modulator, Consumer<@Nullable Object> check) {
        return new MappedModulator(
                result -> {
                    check.accept(result);
                    return result;
                },
                modulator);
    }

    /** Applies {@code function} to the non-null results of the modulators of {@code step}, or to its inputs if it has none. */
    static <T extends TraversalParent & ByModulating> void wrapModulators(T step, UnaryOperator<Object> function) {
        List<Traversal.Admin<Object, Object>> modulators = List.copyOf(step.getLocalChildren());
        if (modulators.isEmpty()) {
            step.modulateBy(new MappedModulator(new IdentityTraversal<>(), function));
        }
        modulators.forEach(modulator -> step.replaceLocalChild(modulator, new MappedModulator(modulator, function)));
    }

    /** Returns {@code modulator} with {@code function} applied to its results, before any function that it already has. */
    static MappedModulator mapFirst(Traversal.Admin<?, ?> modulator, UnaryOperator<Object> function) {
        return modulator instanceof MappedModulator mapped
                ? new MappedModulator(mapped.function, mapFirst(mapped.bypassTraversal, function))
                : new MappedModulator(modulator, function);
    }

    @Override
    public @Nullable Object next() {
        return function.apply(super.next());
    }

    @Override
    public String toString() {
        return bypassTraversal.toString();
    }
}
