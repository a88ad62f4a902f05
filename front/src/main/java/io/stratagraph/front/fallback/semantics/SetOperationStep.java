package io.stratagraph.front.fallback.semantics;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.EquivalenceMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ScalarMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.util.ListFunction;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalUtil;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/** The list steps whose result is a set, with equivalent values as one member. {@code merge()} also takes two maps. */
final class SetOperationStep<S> extends ScalarMapStep<S, Object> implements TraversalParent, ListFunction {
    enum Operation {
        INTERSECT,
        DIFFERENCE,
        DISJUNCT,
        MERGE;

        boolean retainsMember(boolean isInInput, boolean isInOperand) {
            return switch (this) {
                case INTERSECT -> isInInput && isInOperand;
                case DIFFERENCE -> !isInOperand;
                case DISJUNCT -> isInInput != isInOperand;
                case MERGE -> true;
            };
        }
    }

    private final Operation operation;
    /** The operand, unless {@code operandTraversal} computes it. */
    private final @Nullable Object literal;

    private Traversal.@Nullable Admin<S, Object> operandTraversal;

    private SetOperationStep(Step<?, ?> original, Operation operation, @Nullable Object literal) {
        super(original.getTraversal());
        this.operation = operation;
        this.literal = literal;
        List<Traversal.Admin<S, Object>> children = ((TraversalParent) original).getLocalChildren();
        this.operandTraversal = children.isEmpty() ? null : children.getFirst();
    }

    static void replaceStep(Step<?, ?> original, Operation operation, @Nullable Object literal) {
        Steps.replaceStep(original, new SetOperationStep<>(original, operation, literal));
    }

    @Override
    protected Object map(Traverser.Admin<S> traverser) {
        if (operation == Operation.MERGE && traverser.get() instanceof Map<?, ?> entries) {
            return mergeMaps(
                    entries, operandTraversal == null ? literal : TraversalUtil.apply(traverser, operandTraversal));
        }
        Set<?> input = EquivalenceMap.createSet(convertTraverserToCollection(traverser));
        if (operation == Operation.MERGE && literal instanceof Map) {
            throw StratagraphException.invalidRequest(
                    "merge step type mismatch: expected argument to be Iterable but got Map");
        }
        Set<?> operand = EquivalenceMap.createSet(
                operandTraversal == null
                        ? convertArgumentToCollection(literal)
                        : convertTraversalToCollection(traverser, operandTraversal));
        return Stream.concat(
                        input.stream().filter(member -> operation.retainsMember(true, operand.contains(member))),
                        operand.stream()
                                .filter(member -> operation.retainsMember(false, true) && !input.contains(member)))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static Object mergeMaps(Map<?, ?> input, @Nullable Object operand) {
        if (!(operand instanceof Map<?, ?> overrides)) {
            throw StratagraphException.invalidRequest(
                    "merge step expected provided argument to evaluate to a Map, encountered "
                            + (operand == null ? null : operand.getClass()));
        }
        EquivalenceMap<Object> merged = new EquivalenceMap<>();
        merged.putAll(input);
        merged.putAll(overrides);
        return merged;
    }

    @Override
    public String getStepName() {
        return operation.name().toLowerCase(Locale.ROOT);
    }

    @Override
    @SuppressWarnings("unchecked")
    public List<Traversal.Admin<S, Object>> getLocalChildren() {
        return operandTraversal == null ? List.of() : List.of(operandTraversal);
    }

    @Override
    public Set<TraverserRequirement> getRequirements() {
        return getSelfAndChildRequirements();
    }

    @Override
    public void setTraversal(Traversal.Admin<?, ?> traversal) {
        super.setTraversal(traversal);
        getLocalChildren().forEach(this::integrateChild);
    }

    @Override
    public SetOperationStep<S> clone() {
        SetOperationStep<S> copy = (SetOperationStep<S>) super.clone();
        copy.operandTraversal = operandTraversal == null ? null : operandTraversal.clone();
        return copy;
    }

    @Override
    public String toString() {
        return StringFactory.stepString(this, getStepName(), operandTraversal);
    }
}
