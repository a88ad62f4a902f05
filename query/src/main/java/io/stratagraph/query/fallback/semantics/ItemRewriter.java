package io.stratagraph.query.fallback.semantics;

import io.stratagraph.query.plan.value.Values;
import java.util.Collections;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.RangeLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.UnfoldStep;

/** Corrects {@code unfold()} of null, and {@code skip(local, n)} of a map with fewer than n entries. Both fail in TinkerPop. */
final class ItemRewriter {
    private ItemRewriter() {}

    static void rewriteStep(Step<?, ?> step) {
        if (step instanceof UnfoldStep) {
            Steps.adaptInput(
                    step,
                    "null as an item",
                    input -> input.get() == null ? Steps.substituteValue(input, Collections.singleton(null)) : input);
        } else if (step instanceof RangeLocalStep<?> range && range.getHighRange() == -1 && range.getLowRange() > 0) {
            Steps.replaceStep(
                    step,
                    input ->
                            Collections.singleton(Values.sliceItems(input.get(), range.getLowRange(), Long.MAX_VALUE)));
        }
    }
}
