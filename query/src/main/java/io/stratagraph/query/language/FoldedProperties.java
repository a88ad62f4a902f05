package io.stratagraph.query.language;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.CardinalityValueTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.PropertiesHolder;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddEdgeStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddVertexStepContract;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@code property()} steps that directly follow {@code addV()} or {@code addE()} in their written order. TinkerPop folds most
 * of them into a hash map of the adding step, which loses their order and cardinality. A step whose key is computed, or may repeat an
 * earlier key, becomes a write of an {@link OrderedAddStep} instead.
 */
final class FoldedProperties {
    /** The steps that belong to the adding step before them. */
    private static final Set<String> MODULATORS = Set.of("property", "as", "from", "to", "with");

    private final Traversal.Admin<?, ?> traversal;
    private final int addStepIndex;
    private final boolean addsEdge;
    private final Set<String> literalKeys = new HashSet<>();
    private final List<OrderedAddStep.Write> writes = new ArrayList<>();
    private boolean hasComputedKey;

    private FoldedProperties(Traversal.Admin<?, ?> traversal) {
        this.traversal = traversal;
        addStepIndex = traversal.getSteps().size() - 1;
        addsEdge = traversal.getEndStep() instanceof AddEdgeStepContract;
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

    /** Takes {@code property(arguments)}, and passes it to {@code method} unless that would lose its order. */
    void addProperty(@Nullable Object[] arguments, Consumer<@Nullable Object[]> method) {
        int keyIndex = arguments.length > 1 && (arguments[0] == null || arguments[0] instanceof Cardinality) ? 1 : 0;
        if (arguments.length == keyIndex + 1 && arguments[keyIndex] instanceof Map<?, ?> entries) {
            if (entries.keySet().stream().noneMatch(this::dependsOnOrder)) {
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
        Cardinality cardinality = keyIndex == 1 ? (Cardinality) arguments[0] : null;
        Object key = arguments[keyIndex];
        if (dependsOnOrder(key) && isFolded(cardinality, key, arguments.length - keyIndex - 2)) {
            traversal.getBytecode().addStep("property", arguments);
            if (key instanceof String name && !literalKeys.contains(name)) {
                // Null stores nothing. ReservedKeysVerificationStrategy reads the keys of the adding step.
                ((PropertiesHolder) traversal.getSteps().get(addStepIndex)).addProperty(name, null);
            }
            writes.add(OrderedAddStep.Write.create(
                    traversal.getSteps().size() - addStepIndex,
                    cardinality == null ? Cardinality.single : cardinality,
                    key,
                    arguments[keyIndex + 1]));
        } else {
            method.accept(arguments);
        }
        recordKey(key);
    }

    /** Must follow the last modulator, because TinkerPop applies each to the adding step that it finds in the traversal. */
    void finish() {
        if (!writes.isEmpty()) {
            OrderedAddStep.replaceSteps(traversal, addStepIndex, writes);
        }
    }

    /** Returns whether TinkerPop would accept the step and fold it, so that its operands take the input of the adding step. */
    private boolean isFolded(@Nullable Cardinality cardinality, @Nullable Object key, int metaArgumentCount) {
        return addsEdge
                ? (cardinality == null || cardinality == Cardinality.single) && metaArgumentCount % 2 == 0
                : metaArgumentCount == 0 && (cardinality == null || key instanceof Traversal);
    }

    private boolean dependsOnOrder(@Nullable Object key) {
        return key instanceof Traversal
                || (key instanceof String name && (hasComputedKey || literalKeys.contains(name)));
    }

    private void recordKey(@Nullable Object key) {
        if (key instanceof Traversal) {
            hasComputedKey = true;
        } else if (key instanceof String name) {
            literalKeys.add(name);
        }
    }
}
