package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.query.language.TieBreaker;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.Tail;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.ReadOrder;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.transaction.search.SearchOrder;
import java.util.List;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.jspecify.annotations.Nullable;

/**
 * Lets a read that can have the order of a later sort, {@code min()} or {@code max()} stop once the results that are used are certain.
 *
 * <p>The first sort key must be a property or the id of the element that is read, the steps in between must have neither state nor
 * effects, and a limit must follow. Whether the schema has the order is decided when the plan runs.
 */
final class OrderRules {
    private final List<PlanNode> plan;
    private final PlanUsage usage;
    private final PlanRewriter query;

    private OrderRules(List<PlanNode> plan, PlanUsage usage, PlanRewriter query) {
        this.plan = plan;
        this.usage = usage;
        this.query = query;
    }

    /**
     * Turns {@code order().tail(n)} into the first {@code n} of the reverse order, sorted again. That needs a total order: one of
     * elements with a tie-breaker, or of property values by themselves. In a loop, {@code tail()} has another meaning.
     * Steps in between that may drop a row also become a condition of the reverse order.
     */
    static void reverseTails(List<PlanNode> plan, PlanUsage usage, PlanRewriter query) {
        for (int index = 1; usage.hasSingleInput() && index < plan.size(); index++) {
            if (plan.get(index) instanceof Sort sort && hasTotalOrder(sort, plan.subList(0, index), query)) {
                int next = index + 1;
                while (next < plan.size() && ValueTracker.canFollow(plan.get(next))) {
                    next++;
                }
                if (next < plan.size() && plan.get(next) instanceof Tail tail && tail.count() > 0) {
                    List<PlanNode> steps = List.copyOf(plan.subList(index + 1, next));
                    boolean keepsRows = steps.stream().allMatch(Plans::isOneToOne) || readsSortKey(steps, sort);
                    List<PlanNode> selection = keepsRows
                            ? List.of(reverseSort(sort), new Range(0, tail.count()))
                            : List.of(reverseSort(sort), new Exists(List.of(steps), false), new Range(0, tail.count()));
                    plan.addAll(index, selection);
                    index += selection.size();
                }
            }
        }
    }

    private static boolean readsSortKey(List<PlanNode> steps, Sort sort) {
        String key = PushdownRules.findKey(steps);
        return key != null && key.equals(PushdownRules.findKey(sort.children().getFirst()));
    }

    private static boolean hasTotalOrder(Sort sort, List<PlanNode> earlierSteps, PlanRewriter query) {
        List<PlanNode> moves = earlierSteps.reversed().stream()
                .filter(node -> !(node instanceof Filter || node instanceof Label))
                .limit(2)
                .toList();
        boolean sortsValues = moves.size() == 2
                && moves.getFirst() instanceof ReadProperties read
                && read.readsOneValue()
                && sort.children().equals(List.of(List.of()));
        PlanNode source = moves.isEmpty() ? null : moves.get(sortsValues ? 1 : 0);
        return !Plans.isRandom(sort)
                && (sortsValues || sort.tieBreaker() != null)
                && (source instanceof Search
                        || (source instanceof Expand expand
                                && expand.getQuery().output() == AdjacencyQuery.Output.EDGES))
                && (!sortsValues || !Plans.containsNode(earlierSteps, Label.class::isInstance))
                && (sortsValues || !mayDistinguishTies(source, earlierSteps, query));
    }

    /** Returns whether several rows may be at one result of {@code source}, and differ. A reverse sort is stable too, so it would keep the first of them. */
    private static boolean mayDistinguishTies(PlanNode source, List<PlanNode> earlierSteps, PlanRewriter query) {
        boolean hasSingleInput = true;
        for (PlanNode node : earlierSteps.subList(0, earlierSteps.lastIndexOf(source))) {
            hasSingleInput = Plans.hasSingleOutput(node, hasSingleInput);
        }
        return !hasSingleInput
                && (query.pathMode() != PathMode.NONE
                        || query.distinguishesRows()
                        || (source instanceof Expand expand && expand.queries().size() > 1));
    }

    private static Sort reverseSort(Sort sort) {
        PropertyOrder ties =
                sort.tieBreaker() == null ? null : sort.tieBreaker().order();
        return new Sort(
                sort.children(),
                sort.orders().stream().map(Order::reversed).toList(),
                ties == null ? null : new TieBreaker(new PropertyOrder(ties.key(), !ties.descending())),
                PlanNode.UNBOUNDED);
    }

    static void planOrderedReads(List<PlanNode> plan, PlanUsage usage, PlanRewriter query) {
        OrderRules rules = new OrderRules(plan, usage, query);
        boolean hasSingleInput = usage.hasSingleInput();
        for (int index = 0; index + 1 < plan.size(); index++) {
            if (rules.mayHaveOrder(plan.get(index))) {
                rules.planOrderedRead(index, hasSingleInput);
            }
            hasSingleInput = Plans.hasSingleOutput(plan.get(index), hasSingleInput);
        }
    }

    /** A write registers and keeps a list without a limit as a whole, in any order. */
    private boolean mayHaveOrder(PlanNode source) {
        return switch (source) {
            case Search search -> search.limit() == PlanNode.UNBOUNDED;
            case PlanNode.EdgeScan scan ->
                !query.isMutating() && scan.correlations().isEmpty();
            case Expand expand ->
                !query.isMutating()
                        && LookupRules.readsWholeLists(expand)
                        && expand.getQuery().output() == AdjacencyQuery.Output.EDGES
                        && !expand.getQuery().labels().isEmpty();
            default -> false;
        };
    }

    private void planOrderedRead(int start, boolean hasSingleInput) {
        PlanNode source = plan.get(start);
        ElementFilter filter = switch (source) {
            case Search search -> search.filter();
            case PlanNode.EdgeScan scan -> scan.filter();
            default ->
                ElementFilter.ofPushdown(List.of(), ((Expand) source).getQuery().filters());
        };
        boolean readsOnce =
                hasSingleInput && (source instanceof Expand expand ? expand.queries() : filter.labels()).size() <= 1;
        ValueTracker tracker = new ValueTracker(
                query.stepLabels(),
                ElementFilter.ofPushdown(List.of(), filter.filters()).getTestedKeys());
        int end = start + 1;
        for (; end < plan.size() && isStateless(plan.get(end), tracker, readsOnce); end++) {
            if (!(plan.get(end) instanceof Dedup)) {
                tracker.advance(plan.get(end));
            }
        }
        PlanNode consumer = end < plan.size() ? plan.get(end) : null;
        Sort sort =
                consumer instanceof Sort found ? found : source instanceof Expand ? null : findExtremumSort(consumer);
        ReadOrder order = sort == null || Plans.isRandom(sort) ? null : findOrder(source, sort, tracker);
        if (sort == null || order == null || hasOtherCorrelation(source, order)) {
            return;
        }
        // The sort is also a barrier, which a write must not overtake, and it spans all inputs, labels and directions.
        boolean isSortRepeated = consumer instanceof Reduce || query.isMutating() || !readsOnce;
        long limit = consumer instanceof Reduce ? 1 : sort.limit();
        if (limit == PlanNode.UNBOUNDED && (isSortRepeated || !precedesLimit(end + 1))) {
            return;
        }
        if (source instanceof Search search) {
            source = search.withKeys(search.keys()
                    .addDemand(ProjectionRules.findDemandOfMatches(plan.subList(start + 1, plan.size()), usage)));
        }
        OrderedRead read =
                new OrderedRead(source, List.copyOf(plan.subList(start + 1, end)), sort, order, limit, isSortRepeated);
        plan.subList(start, isSortRepeated ? end : end + 1).clear();
        plan.add(start, read);
    }

    /** Only a bound of the order, as that of a page after a vertex, is no better served by a look-up for many rows at once. */
    private static boolean hasOtherCorrelation(PlanNode source, ReadOrder order) {
        return source instanceof Search search
                && !search.correlations().stream()
                        .allMatch(correlation -> correlation.operator() != Operator.EQ
                                && !correlation.isAlternative()
                                && Objects.equals(correlation.key(), order.key()));
    }

    /** The results of one read are distinct. Outside a loop, a {@code dedup} of them has no other rows to compare with. */
    private boolean isStateless(PlanNode node, ValueTracker tracker, boolean readsOnce) {
        return node instanceof Dedup dedup
                ? dedup.children().isEmpty()
                        && readsOnce
                        && usage.hasSingleInput()
                        && tracker.getCurrent() instanceof ValueTracker.Source
                : ValueTracker.canFollow(node) && !(node instanceof Unfold);
    }

    /** Returns the sort whose first result other than NaN is that of {@code node}, if that is {@code min()} or {@code max()}. */
    private static @Nullable Sort findExtremumSort(@Nullable PlanNode node) {
        return node instanceof Reduce(Reduction reduction) && (reduction == Reduction.MIN || reduction == Reduction.MAX)
                ? new Sort(
                        List.of(List.of()),
                        List.of(reduction == Reduction.MIN ? Order.asc : Order.desc),
                        null,
                        PlanNode.UNBOUNDED)
                : null;
    }

    private boolean precedesLimit(int start) {
        for (PlanNode node : plan.subList(start, plan.size())) {
            if (node instanceof Range range && range.high() != PlanNode.UNBOUNDED) {
                return true;
            }
            if (Plans.consumesAllInput(node)) {
                return false;
            }
        }
        return usage.resultLimit() != PlanNode.UNBOUNDED;
    }

    private static @Nullable ReadOrder findOrder(PlanNode source, Sort sort, ValueTracker tracker) {
        boolean descending = sort.orders().getFirst() == Order.desc;
        ValueTracker.Origin sourceId = new ValueTracker.Id(new ValueTracker.Source());
        ValueTracker.Origin firstKey = tracker.evaluateOperand(sort.children().getFirst());
        if (source instanceof Search search && firstKey.equals(sourceId)) {
            return search.filter().idTests().isEmpty()
                    ? null
                    : new ReadOrder(null, descending, false, SearchOrder.Ties.STORED);
        }
        if (!(firstKey instanceof ValueTracker.Property property)) {
            return null;
        }
        SearchOrder.Ties ties = null;
        if (sort.children().size() == 1) {
            ties = keepsStoredTies(sort, tracker.getCurrent(), new PropertyOrder(property.key(), descending))
                    ? SearchOrder.Ties.STORED
                    : null;
        } else if (source instanceof Search
                && tracker.evaluateOperand(sort.children().get(1)).equals(sourceId)) {
            ties = sort.orders().get(1) == Order.desc ? SearchOrder.Ties.DESCENDING_ID : SearchOrder.Ties.ASCENDING_ID;
        }
        return new ReadOrder(property.key(), descending, property.acceptsSeveralValues(), ties);
    }

    /** A sort keeps the input order of ties that are not elements. */
    private static boolean keepsStoredTies(Sort sort, ValueTracker.Origin value, PropertyOrder order) {
        return sort.tieBreaker() == null
                || value instanceof ValueTracker.Entries
                || (value instanceof ValueTracker.Source
                        && sort.tieBreaker().order().equals(order))
                || value instanceof ValueTracker.Property;
    }
}
