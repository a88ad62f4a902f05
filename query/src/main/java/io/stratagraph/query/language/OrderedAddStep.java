package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ConstantTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.Writing;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.FilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddEdgeStartStepPlaceholder;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddElementStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddVertexStartStepPlaceholder;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.event.CallbackRegistry;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.event.Event;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.event.ListCallbackRegistry;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.PartitionStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalUtil;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/**
 * {@code addV()} or {@code addE()} with the {@code property()} steps whose order matters. For each input, it evaluates the operands of all
 * {@link Write}s, adds the element, and applies the writes and the unfolded steps in their written order. No value outlives that input.
 */
public final class OrderedAddStep extends AbstractStep<Object, Object> implements TraversalParent, Writing<Event> {
    /**
     * A {@code property()} whose operands take the input of the adding step.
     *
     * @param precedingStepCount the number of {@link OrderedAddStep#stepTraversals} that run before it
     */
    record Write(
            int precedingStepCount,
            Cardinality cardinality,
            Traversal.Admin<Object, Object> key,
            Traversal.Admin<Object, Object> value) {

        static Write create(
                int precedingStepCount, Cardinality cardinality, @Nullable Object key, @Nullable Object value) {
            return new Write(precedingStepCount, cardinality, toTraversal(key), toTraversal(value));
        }

        @SuppressWarnings("unchecked")
        private static Traversal.Admin<Object, Object> toTraversal(@Nullable Object operand) {
            return operand instanceof Traversal.Admin<?, ?> child
                    ? (Traversal.Admin<Object, Object>) child
                    : new ConstantTraversal<>(operand);
        }
    }

    private record EvaluatedWrite(
            Write write, String key, @Nullable Object value) {}

    private final boolean isStart;
    private boolean hasStarted;
    private List<Write> writes;

    /** The adding step, and then each unfolded step that precedes a write, in a traversal of its own. */
    private List<Traversal.Admin<Object, Object>> stepTraversals;

    private OrderedAddStep(
            Traversal.Admin<?, ?> traversal,
            boolean isStart,
            List<Traversal.Admin<Object, Object>> stepTraversals,
            List<Write> writes) {
        super(traversal);
        this.isStart = isStart;
        this.stepTraversals = stepTraversals;
        this.writes = writes;
    }

    /** Replaces the steps from the adding step at {@code addStepIndex} to the position of the last of {@code writes}. */
    static void replaceSteps(Traversal.Admin<?, ?> traversal, int addStepIndex, List<Write> writes) {
        boolean isStart = switch (traversal.getSteps().get(addStepIndex)) {
            case AddVertexStartStepPlaceholder _, AddEdgeStartStepPlaceholder _ -> true;
            default -> false;
        };
        List<Traversal.Admin<Object, Object>> stepTraversals = new ArrayList<>();
        while (stepTraversals.size() < writes.getLast().precedingStepCount()) {
            Step<?, ?> step = traversal.getSteps().get(addStepIndex);
            traversal.removeStep(addStepIndex);
            Traversal.Admin<Object, Object> child = __.start().asAdmin();
            child.addStep(step);
            stepTraversals.add(child);
        }
        OrderedAddStep replacement = new OrderedAddStep(traversal, isStart, stepTraversals, writes);
        TraversalHelper.copyLabels(stepTraversals.getLast().getEndStep(), replacement, true);
        traversal.addStep(addStepIndex, replacement);
    }

    @Override
    protected Traverser.Admin<Object> processNextStart() {
        while (true) {
            Traverser.Admin<Object> output = addElement(takeInput());
            if (output != null) {
                return output;
            }
        }
    }

    /** Returns null if the finished element fails the filters that {@code SubgraphStrategy} has put after the adding step. */
    @SuppressWarnings("unchecked")
    private Traverser.@Nullable Admin<Object> addElement(Traverser.Admin<Object> input) {
        Traversal.Admin<Object, Object> addTraversal = stepTraversals.getFirst();
        List<EvaluatedWrite> evaluatedWrites = new ArrayList<>(writes.size());
        for (Write write : writes) {
            Object key = evaluateOperand(write.key(), input);
            Object value = evaluateOperand(write.value(), input);
            if (key instanceof String name) {
                evaluatedWrites.add(new EvaluatedWrite(write, name, value));
            } else {
                addTraversal = copyWithToken(addTraversal, key, value);
            }
        }
        Step<Object, Object> firstFilter = TraversalHelper.getFirstStepOfAssignableClass(FilterStep.class, addTraversal)
                .orElse(null);
        Traverser.Admin<Object> output =
                firstFilter == null ? runStep(addTraversal, input) : runUntilFilter(addTraversal, firstFilter, input);
        int finishedStepCount = 1;
        for (EvaluatedWrite evaluated : evaluatedWrites) {
            while (finishedStepCount < evaluated.write().precedingStepCount()) {
                output = runStep(stepTraversals.get(finishedStepCount++), output);
            }
            applyWrite((Element) output.get(), evaluated);
        }
        while (finishedStepCount < stepTraversals.size()) {
            output = runStep(stepTraversals.get(finishedStepCount++), output);
        }
        if (firstFilter == null) {
            return output;
        }
        firstFilter.addStart(output);
        if (addTraversal.hasNext()) {
            return addTraversal.nextTraverser();
        }
        if (stepTraversals.size() > 1) {
            // TinkerPop filters before the unfolded steps, and might have passed this element.
            throw StratagraphException.invalidRequest(
                    "a new element is outside the subgraph of SubgraphStrategy, and the order of its property() steps makes that ambiguous; put those with a cardinality or meta-properties last");
        }
        return null;
    }

    /** As in TinkerPop, the operands of a start step take a traverser that holds false. */
    private Traverser.Admin<Object> takeInput() {
        if (!isStart) {
            return starts.next();
        }
        if (hasStarted) {
            throw FastNoSuchElementException.instance();
        }
        hasStarted = true;
        return getTraversal().getTraverserGenerator().generate(false, this, 1);
    }

    private static <S> @Nullable Object evaluateOperand(Traversal.Admin<S, Object> operand, Traverser.Admin<S> input) {
        return TraversalUtil.apply(input, operand);
    }

    private static Traverser.Admin<Object> runStep(
            Traversal.Admin<Object, Object> stepTraversal, Traverser.Admin<Object> input) {
        stepTraversal.reset();
        stepTraversal.addStart(input);
        return stepTraversal.nextTraverser();
    }

    /** The strategy has moved the labels of the adding step to a filter, and the unfolded steps may select them. */
    private static Traverser.Admin<Object> runUntilFilter(
            Traversal.Admin<Object, Object> addTraversal,
            Step<Object, Object> firstFilter,
            Traverser.Admin<Object> input) {
        addTraversal.reset();
        addTraversal.addStart(input);
        Traverser.Admin<Object> output = firstFilter.getPreviousStep().next();
        output.addLabels(addTraversal.getEndStep().getLabels());
        return output;
    }

    /** Only the adding step can set the id or the label. */
    private static Traversal.Admin<Object, Object> copyWithToken(
            Traversal.Admin<Object, Object> addTraversal, @Nullable Object key, @Nullable Object value) {
        if ((key != T.id && key != T.label) || value == null) {
            throw StratagraphException.invalidRequest(
                    "a computed key of property() must be a string, or T.id or T.label with a value that is not null");
        }
        Traversal.Admin<Object, Object> copy = addTraversal.clone();
        TraversalHelper.getFirstStepOfAssignableClass(AddElementStepContract.class, copy)
                .orElseThrow()
                .addProperty(key, value);
        return copy;
    }

    /** {@link PartitionStrategy} overrides its key among the properties that are folded, and may add it to each as a meta-property. */
    private void applyWrite(Element element, EvaluatedWrite evaluated) {
        PartitionStrategy partition = TraversalHelper.getRootTraversal(getTraversal())
                .getStrategies()
                .getStrategy(PartitionStrategy.class)
                .filter(strategy -> strategy.getWritePartition() != null)
                .orElse(null);
        if (partition != null && evaluated.key().equals(partition.getPartitionKey())) {
            return;
        }
        if (element instanceof Vertex vertex) {
            Object[] metaProperties = partition != null && partition.isIncludeMetaProperties()
                    ? new Object[] {partition.getPartitionKey(), partition.getWritePartition()}
                    : new Object[0];
            vertex.property(evaluated.write().cardinality(), evaluated.key(), evaluated.value(), metaProperties);
        } else {
            element.property(evaluated.key(), evaluated.value());
        }
    }

    @Override
    @SuppressWarnings("unchecked")
    public List<Traversal.Admin<Object, Object>> getLocalChildren() {
        List<Traversal.Admin<Object, Object>> children = new ArrayList<>();
        for (Write write : writes) {
            children.add(write.key());
            children.add(write.value());
        }
        children.addAll(stepTraversals);
        return children;
    }

    @Override
    public Set<TraverserRequirement> getRequirements() {
        return getSelfAndChildRequirements(TraverserRequirement.OBJECT);
    }

    /** A request cannot register a listener. */
    @Override
    public CallbackRegistry<Event> getMutatingCallbackRegistry() {
        return new ListCallbackRegistry<>();
    }

    @Override
    public void setTraversal(Traversal.Admin<?, ?> parent) {
        super.setTraversal(parent);
        getLocalChildren().forEach(this::integrateChild);
    }

    @Override
    public void reset() {
        super.reset();
        hasStarted = false;
    }

    @Override
    public OrderedAddStep clone() {
        OrderedAddStep copy = (OrderedAddStep) super.clone();
        copy.stepTraversals =
                stepTraversals.stream().map(Traversal.Admin::clone).toList();
        copy.writes = writes.stream()
                .map(write -> new Write(
                        write.precedingStepCount(),
                        write.cardinality(),
                        write.key().clone(),
                        write.value().clone()))
                .toList();
        return copy;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof OrderedAddStep step
                && super.equals(step)
                && stepTraversals.equals(step.stepTraversals)
                && writes.equals(step.writes);
    }

    @Override
    public int hashCode() {
        return Objects.hash(super.hashCode(), stepTraversals, writes);
    }

    @Override
    public String toString() {
        return StringFactory.stepString(this, getLocalChildren());
    }
}
