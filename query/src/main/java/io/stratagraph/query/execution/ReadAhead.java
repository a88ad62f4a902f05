package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.Repeat;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import java.util.List;

/**
 * Reads the first edge lists of {@code V(id).project(...)} and the like in the round trip that tests whether the vertex
 * exists. The steps run as before, and find their reads already started.
 */
final class ReadAhead {
    private ReadAhead() {}

    /** {@code statement} must be in a read-only transaction. */
    static void startReads(AdjacencyReader adjacency, List<PlanNode> statement) {
        if (statement.size() > 2
                && statement.getFirst() instanceof Lookup lookup
                && lookup.ids().size() == 1
                && statement.get(1) instanceof Has has
                && has.filter().isEmpty()) {
            startReads(
                    adjacency,
                    statement.subList(2, statement.size()),
                    lookup.ids().getFirst());
        }
    }

    private static void startReads(AdjacencyReader adjacency, List<PlanNode> plan, ElementId input) {
        ElementId vertex = input;
        for (PlanNode node : plan) {
            if (node instanceof Lookup lookup && lookup.ids().size() == 1) {
                vertex = lookup.ids().getFirst();
            } else if (node instanceof Expand expand
                    && expand.bound() == null
                    && expand.endConditions().isEmpty()) {
                for (int index = 0; index < expand.queries().size(); index++) {
                    adjacency.readAhead(vertex, expand.queries().get(index));
                }
                return;
            } else if (!(node instanceof Label)) {
                for (List<PlanNode> child : findUnconditionalChildren(node)) {
                    startReads(adjacency, child, vertex);
                }
                return;
            }
        }
    }

    /** Returns the children that {@code node} runs for its input, whatever the other children return. */
    private static List<List<PlanNode>> findUnconditionalChildren(PlanNode node) {
        return switch (node) {
            case Combine combine -> combine.children();
            case Branch branch when branch.selector() == null -> branch.options();
            case Apply _, Exists _, Branch _, ShortestPath _ -> node.children().subList(0, 1);
            case Repeat loop when loop.before().until() == null && loop.before().times() > 0 -> List.of(loop.body());
            default -> List.of();
        };
    }
}
