package io.stratagraph.query.plan;

import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.value.VertexValue;
import io.stratagraph.transaction.EdgeTest.Verdict;
import io.stratagraph.transaction.search.SearchOrder;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the conditions of a page after a cursor, such as {@code or(has(key, gt(v)), has(key, v).hasId(gt(i)))}, say of its order key. */
public final class CursorConditions {
    private final String key;

    /** The operand of the first comparison of the key. */
    private final Object value;

    private CursorConditions(String key, Object value) {
        this.key = key;
        this.value = value;
    }

    /**
     * Returns a lower bound, or an upper one if {@code descending}, for some value of {@code key} of each element that passes
     * {@code filters}. It is derived from the first {@code or()} whose alternatives all have one with the same operand.
     */
    public static @Nullable PropertyFilter findBound(List<PlanNode> filters, String key, boolean descending) {
        for (PlanNode node : filters) {
            CursorConditions conditions = tryCreate(node, key);
            if (conditions != null && node instanceof Exists && conditions.impliesBound(node, descending)) {
                return PropertyFilter.of(key, descending ? Operator.LTE : Operator.GTE, conditions.value);
            }
        }
        return null;
    }

    /**
     * Returns the ids that {@code filters} reject among the vertices that have the first value of the page.
     *
     * @param sourceFilter a filter that all vertices have passed
     */
    public static SearchOrder.@Nullable Cursor findCursor(
            ElementFilter sourceFilter, List<PlanNode> filters, String key) {
        List<PlanNode> all = Plans.concatenate(filters, List.of(new Has(sourceFilter)));
        if (!Plans.containsNode(
                all, node -> node instanceof Has has && has.filter().testsIds())) {
            return null;
        }
        return all.stream()
                .map(node -> tryCreate(node, key))
                .filter(Objects::nonNull)
                .findFirst()
                .map(conditions -> new SearchOrder.Cursor(
                        conditions.value, id -> conditions.testAll(all, new VertexValue(id)) != Verdict.FAILS))
                .orElse(null);
    }

    private static @Nullable CursorConditions tryCreate(PlanNode node, String key) {
        if (node instanceof Has has) {
            return listPredicates(has, key)
                    .filter(predicate -> isComparison(predicate.operator()))
                    .findFirst()
                    .map(predicate -> new CursorConditions(key, predicate.operand()))
                    .orElse(null);
        }
        return node instanceof Exists exists
                ? exists.children().stream()
                        .flatMap(List::stream)
                        .map(nested -> tryCreate(nested, key))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null)
                : null;
    }

    private static Stream<ValuePredicate> listPredicates(Has has, String key) {
        return has.filter().filters().stream()
                .filter(filter -> filter.key().equals(key))
                .flatMap(filter -> filter.predicates().stream());
    }

    private static boolean isComparison(Operator operator) {
        return switch (operator) {
            case EQ, LT, LTE, GT, GTE -> true;
            default -> false;
        };
    }

    private boolean impliesBound(PlanNode node, boolean descending) {
        if (node instanceof Has has) {
            Set<Operator> operators = descending
                    ? Set.of(Operator.EQ, Operator.LT, Operator.LTE)
                    : Set.of(Operator.EQ, Operator.GT, Operator.GTE);
            return listPredicates(has, key)
                    .anyMatch(predicate -> operators.contains(predicate.operator())
                            && predicate.operand().equals(value));
        }
        return node instanceof Exists exists
                && !exists.isNegated()
                && exists.children().stream()
                        .allMatch(child -> child.stream().allMatch(Filter.class::isInstance)
                                && child.stream().anyMatch(nested -> impliesBound(nested, descending)));
    }

    private Verdict testAll(List<PlanNode> nodes, VertexValue vertex) {
        return nodes.stream().allMatch(Filter.class::isInstance)
                ? nodes.stream().map(node -> testNode(node, vertex)).reduce(Verdict.PASSES, Verdict::and)
                : Verdict.UNKNOWN;
    }

    /** Evaluates {@code node} for {@code vertex}, of which nothing is known but its id, and that its only value of the key equals {@code value}. */
    private Verdict testNode(PlanNode node, VertexValue vertex) {
        if (node instanceof Exists exists) {
            Verdict verdict = exists.children().stream()
                    .map(child -> testAll(child, vertex))
                    .reduce(Verdict.FAILS, Verdict::or);
            return exists.isNegated() ? verdict.negate() : verdict;
        }
        if (!(node instanceof Has has)) {
            return Verdict.UNKNOWN;
        }
        ElementFilter filter = has.filter();
        Verdict verdict = Verdict.of(filter.testId(vertex))
                .and(filter.labels().isEmpty() && filter.keyTests().isEmpty() ? Verdict.PASSES : Verdict.UNKNOWN);
        for (PropertyFilter property : filter.filters()) {
            for (ValuePredicate predicate : property.predicates()) {
                verdict = verdict.and(
                        property.key().equals(key) && predicate.operand().equals(value)
                                ? Verdict.of(predicate.test(value))
                                : Verdict.UNKNOWN);
            }
        }
        return verdict;
    }
}
