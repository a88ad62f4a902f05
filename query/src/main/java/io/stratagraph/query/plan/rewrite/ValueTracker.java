package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Identify;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Scalar;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.ConstantFunction;
import io.stratagraph.query.plan.value.Projection;
import io.stratagraph.query.plan.value.PropertyView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.jspecify.annotations.Nullable;

/**
 * Follows the steps after a read, and tells how the value of a row derives from the element that was read. Rules ask it instead of
 * matching steps, so they do not depend on how a query spells a comparison or a sort key.
 */
final class ValueTracker {
    /** Where a value comes from. */
    sealed interface Origin {}

    /** The element that was read. */
    record Source() implements Origin {}

    /** An end of the edge that was read; with a null {@code end}, the other one. If {@code isEither}, any of the two. */
    record End(@Nullable Direction end, boolean isEither) implements Origin {}

    record Id(Origin element) implements Origin {}

    /** A value of a property of the source. Unless {@code acceptsSeveralValues}, reading a multi-property fails. */
    record Property(String key, boolean acceptsSeveralValues) implements Origin {}

    /** A map with at most the keys for which {@code origins} is not null; with all of them if {@code isComplete}. */
    record Entries(Function<String, @Nullable Origin> origins, boolean isComplete) implements Origin {}

    /** The only result of {@code operand} on the row for which the element was read. It does not depend on the element. */
    record Input(List<PlanNode> operand) implements Origin {}

    record Unknown() implements Origin {}

    private static final Origin UNKNOWN = new Unknown();

    /** The value of the input row may be a map, whose keys would hide step labels. */
    private static final PlanNode HIDE_VALUE = new Compute("constant", new ConstantFunction(false), true);

    private final Set<Object> stepLabels;
    private final KeyDemand requiredKeys;
    private final Map<String, Origin> labels;
    private Origin current;
    private boolean isDetached;

    /** {@code stepLabels} are all those of the query. The source has every one of {@code requiredKeys}. */
    ValueTracker(Set<Object> stepLabels, KeyDemand requiredKeys) {
        this(stepLabels, requiredKeys, new HashMap<>(), new Source());
    }

    private ValueTracker(Set<Object> stepLabels, KeyDemand requiredKeys, Map<String, Origin> labels, Origin current) {
        this.stepLabels = stepLabels;
        this.requiredKeys = requiredKeys;
        this.labels = labels;
        this.current = current;
    }

    /** Returns whether {@link #advance} accepts {@code node}: it has no effect, no state, and no child that sets a step label. */
    static boolean canFollow(PlanNode node) {
        return (node instanceof Filter
                        || node instanceof Label
                        || node instanceof Scalar
                        || node instanceof ReadProperties
                        || node instanceof Combine
                        || node instanceof Detach
                        || node instanceof Unfold)
                && !Plans.containsNode(node, Plans::differsPerRun);
    }

    Origin getCurrent() {
        return current;
    }

    /** Returns a tracker for a child plan of the next step. */
    ValueTracker openChild() {
        ValueTracker child = new ValueTracker(stepLabels, requiredKeys, new HashMap<>(labels), current);
        child.isDetached = isDetached;
        return child;
    }

    void advance(PlanNode node) {
        switch (node) {
            case Filter _ -> {}
            case Label label -> label.labels().forEach(name -> labels.put(name, current));
            case Detach _ -> {
                labels.clear();
                isDetached = true;
            }
            default -> current = findResult(node);
        }
    }

    /** Returns the origin of the first result of {@code operand}. */
    Origin evaluateOperand(List<PlanNode> operand) {
        if (!operand.isEmpty()
                && operand.getFirst() instanceof Select select
                && findSelection(select) instanceof Input input) {
            List<PlanNode> rest = operand.subList(1, operand.size());
            boolean seesHistory = !rest.isEmpty()
                    && !(rest.getFirst() instanceof Detach)
                    && Plans.containsNode(rest, Plans::usesMoreThanValue);
            return seesHistory || Plans.containsNode(rest, Plans::isRandom)
                    ? UNKNOWN
                    : new Input(
                            rest.isEmpty()
                                    ? input.operand
                                    : List.of(Plans.createMap("by", Plans.concatenate(input.operand, rest))));
        }
        ValueTracker child = openChild();
        for (PlanNode node : operand) {
            // A filter decides which result is the first, and whether there is one.
            if (node instanceof Filter || !canFollow(node)) {
                return UNKNOWN;
            }
            child.advance(node);
        }
        return child.current;
    }

    /**
     * Like {@link #evaluateOperand}, for what the current value is compared with. A rule relies on that only for a property that has an
     * index, so the current value is no map.
     */
    Origin evaluateComparand(List<PlanNode> operand) {
        ValueTracker child = openChild();
        child.current = current instanceof Property && !operand.isEmpty() && operand.getFirst() instanceof Select
                ? new Source()
                : current;
        return child.evaluateOperand(operand);
    }

    private Origin findResult(PlanNode node) {
        return switch (node) {
            case Select select -> findSelection(select);

            case Identify _ when current instanceof Source || current instanceof End -> new Id(current);
            case Endpoint endpoint when current instanceof Source -> new End(endpoint.end(), false);
            case Unfold unfold when current instanceof Source && unfold.name().equals("bothV") -> new End(null, true);
            case ReadProperties read -> findProperties(read);
            case Combine combine
            when combine.combiner() instanceof Projection projection -> {
                List<Origin> origins =
                        combine.children().stream().map(this::evaluateOperand).toList();
                yield new Entries(
                        key -> projection.getKeys().contains(key)
                                ? origins.get(projection.getKeys().indexOf(key))
                                : null,
                        projection.requiresAll());
            }
            case Combine combine
            when combine.combiner().equals(Plans.FIRST_OPERAND) ->
                evaluateOperand(combine.children().getFirst());
            default -> UNKNOWN;
        };
    }

    private Origin findProperties(ReadProperties read) {
        if (current instanceof Entries entries && read.view() == PropertyView.VALUE) {
            // by(key) yields null for a missing entry, and so does not drop the row.
            return entries.origins.apply(read.keys().getFirst()) instanceof Property property
                            && requiredKeys.includesKey(property.key)
                    ? property
                    : UNKNOWN;
        }
        if (!(current instanceof Source)) {
            return UNKNOWN;
        }
        if (read.view() == PropertyView.ELEMENT_MAP) {
            return new Entries(key -> read.getDemand().includesKey(key) ? new Property(key, true) : null, false);
        }
        return read.readsOneValue()
                ? new Property(read.keys().getFirst(), read.view() == PropertyView.VALUES)
                : UNKNOWN;
    }

    private Origin findSelection(Select select) {

        Origin entry = current instanceof Entries entries ? entries.origins.apply(select.key()) : null;
        if (entry != null) {
            // A step label would stand in for a missing entry.
            return ((Entries) current).isComplete || !stepLabels.contains(select.key()) ? entry : UNKNOWN;
        }
        boolean mayBeMap = !(current instanceof Source
                || current instanceof End
                || current instanceof Id
                || current instanceof Entries);
        // The compiler's own step labels are hidden keys.
        boolean isInternal = select.key().startsWith("~");
        if ((mayBeMap && !isInternal) || select.pop() != Pop.last) {
            return UNKNOWN;
        }
        return labels.getOrDefault(select.key(), isDetached ? UNKNOWN : new Input(List.of(HIDE_VALUE, select)));
    }
}
