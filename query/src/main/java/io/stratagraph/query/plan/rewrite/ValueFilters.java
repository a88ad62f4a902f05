package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.value.PropertyView;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.P;

/** Recognizes {@code values(key).is(predicate)}, which has a result for exactly the elements that pass {@code has(key, predicate)}. */
final class ValueFilters {
    private ValueFilters() {}

    /** Returns the equivalent {@link Has} if {@code node} is that condition on an element, and otherwise {@code node}. */
    static PlanNode convertNode(PlanNode node) {
        List<PlanNode> condition = node instanceof Exists exists
                        && !exists.isNegated()
                        && exists.children().size() == 1
                ? exists.children().getFirst()
                : List.of();
        ElementFilter filter = condition.size() == 2 ? findRequirement(condition) : ElementFilter.ALL;
        return filter.isEmpty() ? node : new Has(filter);
    }

    /** Returns a filter that each element passes whose value gets through the first two nodes of {@code plan}. */
    static ElementFilter findRequirement(List<PlanNode> plan) {
        PropertyFilter filter = plan.size() >= 2
                        && plan.getFirst() instanceof ReadProperties read
                        && read.view() == PropertyView.VALUES
                        && read.keys().size() == 1
                        && plan.get(1) instanceof Test test
                        && test.predicate() instanceof P<?> predicate
                ? PropertyFilters.tryTranslate(read.keys().getFirst(), predicate)
                : null;
        return filter == null ? ElementFilter.ALL : ElementFilter.ofPushdown(List.of(), List.of(filter));
    }
}
