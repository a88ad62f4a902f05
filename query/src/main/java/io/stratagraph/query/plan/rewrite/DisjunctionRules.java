package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.Disjunction;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import java.util.List;
import java.util.stream.Stream;

/** Derives the {@link Disjunction}s of the filters after a search. The filters stay in the plan and decide the result. */
final class DisjunctionRules {
    private DisjunctionRules() {}

    /** Returns disjunctions that each vertex meets that passes {@code filter} and the nodes of {@code run}. */
    static List<Disjunction> findDisjunctions(ElementFilter filter, Stream<PlanNode> run) {
        return Stream.concat(
                        filter.keyTests().stream()
                                .flatMap(test -> PropertyFilters.findDisjunction(test.key(), test.predicate())),
                        run.flatMap(node -> node instanceof Exists exists && !exists.isNegated()
                                ? Stream.of(new Disjunction(exists.children().stream()
                                        .map(DisjunctionRules::toAlternative)
                                        .toList()))
                                : Stream.empty()))
                .toList();
    }

    private static Disjunction.Alternative toAlternative(List<PlanNode> condition) {
        // A later step such as count() can have a result although a filter failed.
        List<PlanNode> run = condition.stream().allMatch(Filter.class::isInstance) ? condition : List.of();
        ElementFilter filter = run.stream()
                .map(node -> node instanceof Has has ? has.filter() : ElementFilter.ALL)
                .reduce(ElementFilter.ALL, ElementFilter::intersect);
        return new Disjunction.Alternative(filter.labels(), filter.filters(), findDisjunctions(filter, run.stream()));
    }
}
