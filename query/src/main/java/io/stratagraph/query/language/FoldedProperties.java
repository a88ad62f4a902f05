package io.stratagraph.query.language;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.CardinalityValueTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddEdgeStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddVertexStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.SideEffectStep;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.jspecify.annotations.Nullable;

/**
 * Makes the last value of a key win among the {@code property()} steps that directly follow {@code addV()} or {@code addE()}. TinkerPop
 * folds most of them into a hash map of the adding step, which loses their order. A folded step that may repeat an earlier key stays
 * folded, so that its operands keep their input, and is written a second time at its own position.
 */
final class FoldedProperties {
    /** The steps that belong to the adding step before them. */
    private static final Set<String> MODULATORS = Set.of("property", "as", "from", "to", "with");

    private final Traversal.Admin<?, ?> traversal;
    private final Set<@Nullable Object> literalKeys = new HashSet<>();
    private final List<RepeatedWriteStep> repeatedWrites = new ArrayList<>();
    private boolean hasComputedKey;

    private FoldedProperties(Traversal.Admin<?, ?> traversal) {
        this.traversal = traversal;
    }

    /** Returns null unless {@code receiver} is a traversal that ends with an adding step. */
    static @Nullable FoldedProperties tryStart(Object receiver) {
        return receiver instanceof Traversal.Admin<?, ?> traversal
                        && (traversal.getEndStep() instanceof AddVertexStepContract
                                || traversal.getEndStep() instanceof AddEdgeStepContract)
                ? new FoldedProperties(traversal)
                : null;
    }

    static boolean isModulator(String stepName) {
        return MODULATORS.contains(stepName);
    }

    /** Adds {@code property(arguments)} through {@code method}. */
    void addProperty(@Nullable Object[] arguments, Consumer<@Nullable Object[]> method) {
        int keyIndex = arguments.length > 1 && (arguments[0] == null || arguments[0] instanceof Cardinality) ? 1 : 0;
        if (arguments.length == keyIndex + 1 && arguments[keyIndex] instanceof Map<?, ?> entries) {
            if (entries.keySet().stream().noneMatch(this::mayRepeatKey)) {
                entries.keySet().forEach(this::recordKey);
                method.accept(arguments);
                return;
            }
            entries.forEach((key, value) -> addProperty(
                    value instanceof CardinalityValueTraversal wrapped
                            ? new Object[] {wrapped.getCardinality(), key, wrapped.getValue()}
                            : keyIndex == 0 ? new Object[] {key, value} : new Object[] {arguments[0], key, value},
                    method));
            return;
        }
        if (arguments.length < keyIndex + 2) {
            method.accept(arguments);
            return;
        }
        // TinkerPop also folds a computed key that has a cardinality, and then ignores that.
        Cardinality cardinality = keyIndex == 1 && arguments[1] instanceof Traversal && arguments[0] != null
                ? (Cardinality) arguments[0]
                : Cardinality.single;
        RepeatedWriteStep write = cardinality != Cardinality.single || mayRepeatKey(arguments[keyIndex])
                ? new RepeatedWriteStep(traversal, cardinality, arguments[keyIndex], arguments[keyIndex + 1])
                : null;
        recordKey(arguments[keyIndex]);
        method.accept(arguments);
        if (write != null && write.index == traversal.getSteps().size()) {
            write.captureOperands();
            repeatedWrites.add(write);
        }
    }

    /** Inserts the repeated writes. An earlier insertion would have kept TinkerPop from folding the later steps. */
    void finish() {
        repeatedWrites.reversed().forEach(write -> traversal.addStep(write.index, write));
    }

    private boolean mayRepeatKey(@Nullable Object key) {
        return !(key instanceof T)
                && (hasComputedKey || (key instanceof Traversal ? !literalKeys.isEmpty() : literalKeys.contains(key)));
    }

    private void recordKey(@Nullable Object key) {
        if (key instanceof Traversal) {
            hasComputedKey = true;
        } else if (!(key instanceof T)) {
            literalKeys.add(key);
        }
    }

    /** The key and the value for the current traverser. All clones of a step share it, as they share the steps that fill it. */
    private static final class Operands {
        @Nullable
        Object key;

        @Nullable
        Object value;
    }

    private static final class RepeatedWriteStep extends SideEffectStep<Element> {
        private final int index;
        private final Cardinality cardinality;
        private final Operands operands = new Operands();

        RepeatedWriteStep(
                Traversal.Admin<?, ?> traversal,
                Cardinality cardinality,
                @Nullable Object key,
                @Nullable Object value) {
            super(traversal);
            this.cardinality = cardinality;
            index = traversal.getSteps().size();
            operands.key = key;
            operands.value = value;
        }

        void captureOperands() {
            if (operands.key instanceof Traversal.Admin<?, ?> child) {
                child.addStep(new CaptureStep(child, result -> {
                    operands.key = result.get();
                    if (cardinality != Cardinality.single && operands.key instanceof String) {
                        // The adding step ignores this token, so that the value is added only once.
                        result.set(T.key);
                    }
                }));
            }
            if (operands.value instanceof Traversal.Admin<?, ?> child) {
                child.addStep(new CaptureStep(child, result -> operands.value = result.get()));
            }
        }

        @Override
        protected void sideEffect(Traverser.Admin<Element> traverser) {
            if (operands.key instanceof String key && traverser.get() instanceof Vertex vertex) {
                vertex.property(cardinality, key, operands.value);
            } else if (operands.key instanceof String key) {
                traverser.get().property(key, operands.value);
            }
        }
    }

    private static final class CaptureStep extends SideEffectStep<Object> {
        private final Consumer<Traverser.Admin<Object>> consumer;

        CaptureStep(Traversal.Admin<?, ?> traversal, Consumer<Traverser.Admin<Object>> consumer) {
            super(traversal);
            this.consumer = consumer;
        }

        @Override
        protected void sideEffect(Traverser.Admin<Object> traverser) {
            consumer.accept(traverser);
        }

        /** The adding step evaluates only one of several equal keys. */
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof CaptureStep step && consumer.equals(step.consumer);
        }

        @Override
        public int hashCode() {
            return consumer.hashCode();
        }
    }
}
