package io.stratagraph.query.plan.rewrite;

import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.Plans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the parent of a plan supplies to it and takes from it.
 *
 * @param hasSingleInput whether each invocation starts with one traverser
 * @param isInputSequence whether the order of the input rows of an invocation is defined
 * @param resultLimit how many results per invocation the parent uses at most
 * @param resultKeys what the parent reads from a result that is an element; null if it may read anything
 */
public record PlanUsage(
        boolean hasSingleInput,
        boolean isInputSequence,
        long resultLimit,
        @Nullable KeyDemand resultKeys) {
    public static final PlanUsage OPERAND = perInput(1);

    public static PlanUsage perInput(long resultLimit) {
        return new PlanUsage(true, false, resultLimit, null);
    }

    /** Only the plan of a statement has result keys. */
    boolean isRoot() {
        return resultKeys != null;
    }

    /** Returns how many rows per invocation the nodes of {@code plan} from {@code start} on, and then the parent, use at most. */
    long findLimit(List<PlanNode> plan, int start) {
        for (int index = start; index < plan.size(); index++) {
            if (!Plans.isOneToOne(plan.get(index))) {
                return plan.get(index) instanceof Range range ? range.high() : PlanNode.UNBOUNDED;
            }
        }
        return resultLimit;
    }
}
