package io.stratagraph.front.fallback.process;

import io.stratagraph.front.fallback.structure.WorkBudget;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.UnfoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.jspecify.annotations.Nullable;

/** Passes traversers on unchanged, and charges them to the request's budget where work can grow without a read. */
final class BudgetStep<S> extends AbstractStep<S, S> {
    /** About the memory of one element. */
    private static final int CHARACTERS_PER_UNIT = 64;

    private final WorkBudget budget;
    private final boolean chargesBulk;

    /** Creates a step; {@code chargesBulk} is for a next step that stores one item per unit of bulk. */
    private BudgetStep(Traversal.Admin<?, ?> traversal, WorkBudget budget, boolean chargesBulk) {
        super(traversal);
        this.budget = budget;
        this.chargesBulk = chargesBulk;
    }

    /** Inserts a step into each loop body, after each {@code unfold()} and before each {@code fold()}. */
    static void insertInto(Traversal.Admin<?, ?> traversal, WorkBudget budget) {
        for (int index = traversal.getSteps().size() - 1; index >= 0; index--) {
            Step<?, ?> step = traversal.getSteps().get(index);
            if (step instanceof RepeatStep.RepeatEndStep) {
                traversal.addStep(index, new BudgetStep<>(traversal, budget, false));
            } else if (step instanceof FoldStep) {
                traversal.addStep(index, new BudgetStep<>(traversal, budget, true));
            } else if (step instanceof UnfoldStep) {
                traversal.addStep(index + 1, new BudgetStep<>(traversal, budget, false));
            }
        }
    }

    @Override
    protected Traverser.Admin<S> processNextStart() {
        Traverser.Admin<S> traverser = starts.next();
        budget.charge(chargesBulk ? traverser.bulk() : 1 + measureValue(traverser.get()));
        return traverser;
    }

    /** A loop can double the size of a value in each iteration. */
    private static long measureValue(@Nullable Object value) {
        return switch (value) {
            case String text -> text.length() / CHARACTERS_PER_UNIT;
            case Collection<?> items -> items.size();
            case BigInteger number -> number.bitLength() / Byte.SIZE;
            case BigDecimal number -> measureValue(number.unscaledValue());
            case null, default -> 0;
        };
    }
}
