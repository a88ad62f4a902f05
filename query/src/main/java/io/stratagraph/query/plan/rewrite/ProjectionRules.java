package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Discard;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.GroupBy;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Identify;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Load;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.Tail;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.Reduction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes each read return the properties that the later steps use: no more of an edge, and no fewer of a vertex. */
final class ProjectionRules {
    private KeyDemand demand = KeyDemand.NONE;
    /** Whether a step that was not analyzed can reach the element. */
    private boolean escapes;

    private ProjectionRules(List<PlanNode> plan, int start, @Nullable KeyDemand resultKeys) {
        addConsumers(plan, start, resultKeys);
    }

    static void restrictKeys(List<PlanNode> plan, PlanUsage usage, PathMode pathMode) {
        for (int index = 0; index < plan.size(); index++) {
            boolean followsLoad = index > 0 && plan.get(index - 1) instanceof Load;
            switch (plan.get(index)) {
                case Has has -> {
                    KeyDemand keys = new ProjectionRules(plan, index + 1, usage.resultKeys()).demand;
                    plan.set(index, new Has(has.filter(), keys, has.testsExistence()));
                }
                case Search search -> {
                    KeyDemand keys = new ProjectionRules(plan, index + 1, usage.resultKeys()).demand;
                    for (Disjunction disjunction : search.disjunctions()) {
                        // The conditions that the disjunction stands for then need no read of their own.
                        keys = keys.addDemand(new KeyDemand(
                                true,
                                disjunction.addTestedKeys(VertexQuery.LABEL).propertyKeys()));
                    }
                    plan.set(index, search.withKeys(keys));
                }
                case Expand expand
                when expand.getQuery().output() == AdjacencyQuery.Output.EDGES && pathMode != PathMode.FULL -> {
                    ProjectionRules consumers = new ProjectionRules(plan, index + 1, usage.resultKeys());
                    if (!consumers.escapes) {
                        ExpansionDraft draft = new ExpansionDraft(expand);
                        draft.keys = consumers.demand.keys();
                        plan.set(index, draft.toNode());
                    }
                }
                case Combine combine
                when sharesRead(combine) && !followsLoad ->
                    plan.add(index++, new Load(new ProjectionRules(List.of(combine), 0, null).demand));
                default -> {}
            }
        }
    }

    /** Returns what {@code consumers} read from the elements that pass their conditions. */
    static KeyDemand findDemandOfMatches(List<PlanNode> consumers, PlanUsage usage) {
        return new ProjectionRules(
                        consumers.stream()
                                .filter(node -> !(node instanceof Exists))
                                .toList(),
                        0,
                        usage.resultKeys())
                .demand;
    }

    /** Returns whether several operands read properties, and none has another read with which theirs could overlap. */
    private static boolean sharesRead(Combine combine) {
        int readCount = 0;
        for (List<PlanNode> operand : combine.children()) {
            readCount += !operand.isEmpty() && operand.getFirst() instanceof ReadProperties ? 1 : 0;
        }
        return readCount > 1 && !Plans.containsNode(combine, node -> node instanceof Expand);
    }

    private void addConsumers(List<PlanNode> plan, int start, @Nullable KeyDemand resultKeys) {
        for (int index = start; index < plan.size(); index++) {
            if (!addConsumer(plan.get(index))) {
                return;
            }
        }
        escapes |= resultKeys == null;
        demand = resultKeys == null ? demand : demand.addDemand(resultKeys);
    }

    /** Returns whether the element is still the value of the row after {@code node}. */
    private boolean addConsumer(PlanNode node) {
        switch (node) {
            case Range _, Tail _, MergeRows _, Load _ -> {}
            case Label _ -> escapes = true;
            case Has has -> demand = demand.addDemand(has.filter().getTestedKeys());
            case ReadProperties read -> {
                demand = demand.addDemand(read.getDemand());
                return false;
            }
            case Sort _, Dedup _, Where _, Combine _, GroupBy _ -> {
                node.children().forEach(child -> addConsumers(child, 0, null));
                return !(node instanceof Combine || node instanceof GroupBy);
            }
            case Endpoint _, Identify _, Discard _, Select _ -> {
                return false;
            }
            default -> {
                escapes |= !(node instanceof Reduce reduce && reduce.reduction() == Reduction.COUNT);
                return false;
            }
        }
        return true;
    }
}
