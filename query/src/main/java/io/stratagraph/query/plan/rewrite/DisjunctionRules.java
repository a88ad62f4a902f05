package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.Disjunction;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.Plans;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the {@link Disjunction}s of the steps after a read. Those steps stay in the plan and decide the result. */
final class DisjunctionRules {
    private static final Disjunction.Alternative UNRESTRICTED =
            new Disjunction.Alternative(List.of(), List.of(), List.of());

    private DisjunctionRules() {}

    /** Returns disjunctions that each element meets that passes {@code filter} and {@code run}, and that {@code consumer} does not ignore. */
    static List<Disjunction> findDisjunctions(ElementFilter filter, List<PlanNode> run, @Nullable PlanNode consumer) {
        return Stream.concat(
                        filter.keyTests().stream()
                                .flatMap(test -> PropertyFilters.findDisjunction(test.key(), test.predicate())),
                        Stream.concat(
                                        run.stream(),
                                        Stream.ofNullable(consumer).filter(node -> !(node instanceof Filter)))
                                .filter(DisjunctionRules::needsResultOfChild)
                                .map(node -> new Disjunction(node.children().stream()
                                        .map(DisjunctionRules::toAlternative)
                                        .toList())))
                .filter(disjunction -> !disjunction.alternatives().contains(UNRESTRICTED))
                .toList();
    }

    /** Returns whether a row for which no child of {@code node} has a result could as well be absent. */
    private static boolean needsResultOfChild(PlanNode node) {
        return switch (node) {
            case Exists exists -> !exists.isNegated();
            case Branch branch -> branch.selector() == null;
            case Apply _ -> true;
            default -> false;
        };
    }

    private static Disjunction.Alternative toAlternative(List<PlanNode> child) {
        // A later step such as count() can have a result although a filter failed.
        if (child.stream()
                .anyMatch(node -> !(node instanceof Filter || node instanceof Combine)
                        && Plans.containsNode(node, Plans::isReduction))) {
            return UNRESTRICTED;
        }
        List<PlanNode> run = child.stream()
                .takeWhile(node -> (node instanceof Filter || node instanceof Label) && !Plans.containsWrite(node))
                .toList();
        List<PlanNode> rest = child.subList(run.size(), child.size());
        ElementFilter filter = run.stream()
                .map(node -> ValueFilters.convertNode(node) instanceof Has has ? has.filter() : ElementFilter.ALL)
                .reduce(ValueFilters.findRequirement(rest), ElementFilter::intersect);
        PlanNode consumer = rest.isEmpty() ? null : rest.getFirst();
        return new Disjunction.Alternative(filter.labels(), filter.filters(), findDisjunctions(filter, run, consumer));
    }
}
