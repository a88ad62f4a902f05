package io.stratagraph.query.fallback.semantics;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.SuspectMap;
import io.stratagraph.query.plan.value.ListOperation;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    private final ListOperation operation;
    /** The operand, unless {@code operandTraversal} computes it. */
    private final @Nullable Object literal;

    private Traversal.@Nullable Admin<S, Object> operandTraversal;

    private SetOperationStep(Step<?, ?> original, ListOperation operation, @Nullable Object literal) {
        super(original.getTraversal());
        this.operation = operation;
        this.literal = literal;
        List<Traversal.Admin<S, Object>> children = ((TraversalParent) original).getLocalChildren();
        this.operandTraversal = children.isEmpty() ? null : children.getFirst();
    }

    static void replaceStep(Step<?, ?> original, ListOperation operation, @Nullable Object literal) {
        Steps.replaceStep(original, new SetOperationStep<>(original, operation, literal));
    }

    @Override
    protected Object map(Traverser.Admin<S> traverser) {
        if (operation == ListOperation.MERGE && traverser.get() instanceof Map<?, ?> entries) {
            Object operand = operandTraversal == null ? literal : TraversalUtil.apply(traverser, operandTraversal);
            return SuspectMap.propagateSuspicion(operation.apply(entries, operand), entries, operand);
        }
        Collection<?> input = convertTraverserToCollection(traverser);
        if (operation == ListOperation.MERGE && literal instanceof Map) {
            throw StratagraphException.invalidRequest(
                    "merge step type mismatch: expected argument to be Iterable but got Map");
        }
        return operation.apply(
                input,
                operandTraversal == null
                        ? convertArgumentToCollection(literal)
                        : convertTraversalToCollection(traverser, operandTraversal));
    }

    @Override
    public String getStepName() {
        return operation.getStepName();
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
