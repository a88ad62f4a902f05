package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Bound;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.Reduction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.jspecify.annotations.Nullable;

/**
 * Moves filters, sorts, limits and counts into the reads before them.
 *
 * <p>A read looks ahead through a <em>run</em>: filters, step labels, sorts and plain {@code dedup}. An element that fails
 * one filter of a run is discarded wherever that filter stands, and no other step of the run depends on it. A pushed
 * order or limit applies per vertex and direction, so its step stays unless each invocation reads exactly one list.
 */
public final class PushdownRules {
    /** Above this limit, {@code GraphReader.readEdgeCandidates} may leave the sort to the front server. */
    private static final int MAX_EXACT_SORT_LIMIT = 2048;

    private final List<PlanNode> plan;
    private final PlanUsage usage;
    private final PlanRewriter query;

    private PushdownRules(List<PlanNode> plan, PlanUsage usage, PlanRewriter query) {
        this.plan = plan;
        this.usage = usage;
        this.query = query;
    }

    /** Rewrites {@code plan} in place. */
    public static void pushDown(List<PlanNode> plan, PlanUsage usage, PlanRewriter query) {
        PushdownRules rules = new PushdownRules(plan, usage, query);
        boolean hasSingleInput = usage.hasSingleInput();
        for (int index = 0; index < plan.size(); index++) {
            rules.rewriteNode(index, hasSingleInput);
            hasSingleInput = Plans.hasSingleOutput(plan.get(index), hasSingleInput);
        }
    }

    /** Returns the unrestricted expansion in {@code directions}. */
    public static Expand createExpansion(List<Direction> directions, List<String> labels, Output output) {
        List<AdjacencyQuery> queries = new ArrayList<>(directions.size());
        for (Direction direction : directions) {
            queries.add(AdjacencyQuery.of(direction, labels, AdjacencyQuery.NO_LIMIT, output));
        }
        return new Expand(queries, false, null);
    }

    private void rewriteNode(int index, boolean hasSingleInput) {
        switch (plan.get(index)) {
            case Expand expand -> plan.set(index, planExpansion(expand, index + 1, hasSingleInput));
            case Has has ->
                plan.set(index, new Has(takeFilters(index + 1, has.filter(), true), has.keys(), has.testsExistence()));
            case Search search -> planSearch(search, index);
            case EdgeScan scan -> planEdgeScan(scan, index, hasSingleInput);
            case Lookup _ -> {
                // An absent vertex has no edges, which saves the test for existence.
                if (findNode(index + 1) instanceof Has has
                        && has.filter().isEmpty()
                        && findNode(skipLabels(index + 2)) instanceof Expand) {
                    plan.remove(index + 1);
                }
            }
            case Sort sort ->
                plan.set(
                        index,
                        new Sort(sort.children(), sort.orders(), sort.tieBreaker(), usage.findLimit(plan, index + 1)));
            default -> {}
        }
    }

    private void planSearch(Search search, int index) {
        if (search.limit() != PlanNode.UNBOUNDED) {
            return;
        }
        ElementFilter filter = takeFilters(index + 1, search.filter(), true);
        if (filter.ids() == null && findNode(skipLabels(index + 1)) instanceof ReadProperties) {
            filter = filter.intersect(ValueFilters.findRequirement(plan.subList(skipLabels(index + 1), plan.size())));
        }
        if (filter.ids() != null) {
            plan.set(
                    index,
                    new Lookup(filter.ids().stream()
                            .map(PushdownRules::toElementId)
                            .toList()));
            plan.add(index + 1, new Has(filter.withIds(null), KeyDemand.NONE, true));
            return;
        }
        int next = skipLabels(index + 1);
        long limit = mayRejectResults(next, filter.getTestedKeys().needsRecord(), true)
                ? PlanNode.UNBOUNDED
                : usage.findLimit(plan, next);
        plan.set(index, new Search(filter, search.keys(), limit, findDisjunctions(filter, index), List.of()));
    }

    private List<Disjunction> findDisjunctions(ElementFilter filter, int searchIndex) {
        int end = skipLabels(searchIndex + 1);
        while (isInRun(findNode(end))) {
            end++;
        }
        return DisjunctionRules.findDisjunctions(filter, plan.subList(searchIndex + 1, end), findNode(end));
    }

    private void planEdgeScan(EdgeScan scan, int index, boolean hasSingleInput) {
        ElementFilter filter = takeFilters(index + 1, scan.filter(), true);
        if (filter.ids() != null) {
            plan.set(index, new EdgeLookup(List.copyOf(filter.ids())));
            plan.add(index + 1, new Has(filter));
            return;
        }
        for (int next = index + 1; query.pathMode() != PathMode.FULL && isInRun(findNode(next)); next++) {
            if (plan.get(next) instanceof Exists exists
                    && !exists.isNegated()
                    && exists.children().size() == 1
                    && exists.children().getFirst().size() == 2
                    && exists.children().getFirst().getFirst() instanceof Endpoint(Direction end)
                    && end != null
                    && exists.children().getFirst().getLast() instanceof Has has
                    && has.filter().ids() != null) {
                // The edges with such an end are those at the vertices that pass the test.
                plan.remove(next);
                plan.set(index, Search.ALL.withFilter(has.filter()));
                plan.addAll(
                        index + 1, List.of(createExpansion(List.of(end), List.of(), Output.EDGES), new Has(filter)));
                rewriteNode(index, hasSingleInput);
                return;
            }
        }
        if (!filter.getResidual().isEmpty()) {
            plan.add(index + 1, new Has(filter.getResidual()));
        }
        boolean isCounted = findNode(index + 1) instanceof Reduce reduce && reduce.reduction() == Reduction.COUNT;
        plan.set(
                index,
                new EdgeScan(
                        ElementFilter.ofPushdown(filter.labels(), filter.filters()),
                        isCounted,
                        findDisjunctions(filter, index),
                        List.of()));
    }

    private Expand planExpansion(Expand expand, int next, boolean hasSingleInput) {
        ExpansionDraft draft = new ExpansionDraft(expand);
        if (draft.output == Output.COUNT) {
            return expand;
        }
        boolean isUnrestricted = draft.limit == AdjacencyQuery.NO_LIMIT && draft.bound == null;
        if (isUnrestricted && draft.output == Output.EDGES) {
            draft.filter = takeFilters(next, draft.filter, false);
        }
        boolean readsOneList = hasSingleInput && expand.queries().size() == 1;
        draft.setLaterSteps(plan.subList(next, plan.size()), readsOneList);
        if (isUnrestricted) {
            draft.neighbor = draft.neighbor == null ? takeNeighbor(draft, next) : draft.neighbor;
            planOrder(draft, next, readsOneList);
        }
        if (draft.bound == null && !mayRejectResults(draft, next)) {
            skipEdges(draft, next);
            planLimit(draft, next, readsOneList);
            skipEdges(draft, next);
            planCount(draft, next);
        }
        return draft.toNode();
    }

    private boolean mayRejectResults(ExpansionDraft draft, int next) {
        boolean testsKeys = !draft.filter.filters().isEmpty() || draft.bound != null;
        // A loop edge is in the lists of both directions.
        return mayRejectResults(next, testsKeys, draft.directions.size() == 1 || !testsKeys);
    }

    /**
     * Returns whether the write for one result of the read before {@code next} may disqualify a later result. The read then takes
     * no limit, and must return the elements to test again.
     */
    private boolean mayRejectResults(int next, boolean testsKeys, boolean hasDistinctResults) {
        return query.isMutating()
                && (testsKeys || query.hasDrop())
                && usage.findLimit(plan, next) > 1
                && WriteScheduler.mayChangeLaterInputs(plan, next, usage, hasDistinctResults);
    }

    /** Pushes down a correlated comparison, and a sort with a limit. */
    private void planOrder(ExpansionDraft draft, int start, boolean readsOneList) {
        if (draft.output != Output.EDGES) {
            return;
        }
        int next = skipLabels(start);
        draft.bound = findNode(next) instanceof Where where ? findBound(where, plan.subList(start, next)) : null;
        if (draft.bound != null) {
            next = skipLabels(next + 1);
            draft.restrictLimit(mayRejectResults(draft, next) ? PlanNode.UNBOUNDED : usage.findLimit(plan, next));
        }
        if (!(findNode(next) instanceof Sort sort)) {
            return;
        }
        long limit = usage.findLimit(plan, next + 1);
        PropertyOrder order = limit < AdjacencyQuery.NO_LIMIT - 1 ? findOrder(sort) : null;
        List<PropertyFilter> requirements = findRequiredKeys(sort);
        if (order != null && requirements != null) {
            draft.order = order;
            draft.filter = draft.filter.intersect(ElementFilter.ofPushdown(List.of(), requirements));
            draft.includesTies = !hasStorageTieOrder(sort);
            draft.restrictLimit(draft.includesTies ? Math.max(limit, 1) + 1 : limit);
            // The sort is also a barrier, which a write must not overtake.
            if (readsOneList
                    && !query.isMutating()
                    && draft.bound == null
                    && !draft.includesTies
                    && limit <= MAX_EXACT_SORT_LIMIT) {
                plan.remove(next);
            }
        }
    }

    private void planLimit(ExpansionDraft draft, int start, boolean readsOneList) {
        draft.restrictLimit(usage.findLimit(plan, start));
        int next = start;
        while (next < plan.size() && Plans.isOneToOne(plan.get(next))) {
            next++;
        }
        if (readsOneList && findNode(next) instanceof Range range && range.low() == 0 && range.high() >= draft.limit) {
            plan.remove(next);
        }
    }

    /** Turns {@code outE().inV()} into {@code out()}. */
    private void skipEdges(ExpansionDraft draft, int next) {
        if (draft.output == Output.EDGES
                && query.pathMode() != PathMode.FULL
                && draft.movesToNeighbor(findNode(next))) {
            draft.output = Output.NEIGHBORS;
            plan.remove(next);
        }
    }

    private void planCount(ExpansionDraft draft, int start) {
        int next = skipLabels(start);
        if (draft.output == Output.EDGES && findNode(next) instanceof Endpoint) {
            next = skipLabels(next + 1);
        }
        // Snapshot isolation takes a count above 0 for a match, which a skip may discard.
        PlanNode consumer = findNode(findNode(next) instanceof Range range && range.low() == 0 ? next + 1 : next);
        if (draft.order == null && consumer instanceof Reduce reduce && reduce.reduction() == Reduction.COUNT) {
            draft.output = Output.COUNT;
            draft.keys = null;
            plan.subList(start, next).clear();
        }
    }

    /** Returns {@code initial} with the element filters of the run at {@code start}, and removes what it has taken. */
    private ElementFilter takeFilters(int start, ElementFilter initial, boolean takesResidual) {
        ElementFilter taken = initial;
        for (int index = start; isInRun(findNode(index)); index++) {
            if (!(ValueFilters.convertNode(plan.get(index)) instanceof Has has)
                    || (!takesResidual
                            && PropertyFilter.hasLargeFilter(has.filter().filters()))) {
                continue;
            }
            ElementFilter combined = taken.intersect(has.filter());
            ElementFilter residual = combined.getResidual();
            if (takesResidual || residual.isEmpty()) {
                taken = combined;
                plan.remove(index--);
            } else if (!combined.equals(ElementFilter.NONE)) {
                taken = ElementFilter.ofPushdown(combined.labels(), combined.filters());
                plan.set(index, new Has(residual));
            }
        }
        return taken;
    }

    /** Removes a test that accepts one vertex at the other end of the edges, and returns that vertex. */
    private @Nullable ElementId takeNeighbor(ExpansionDraft draft, int start) {
        int index = start;
        if (draft.output == Output.EDGES) {
            for (; isInRun(findNode(index)); index++) {
                if (plan.get(index) instanceof Dedup && draft.directions.size() > 1) {
                    // The other end of an edge depends on which of its traversers came first.
                    return null;
                }
                ElementId neighbor = findEndpointTest(draft, plan.get(index));
                if (neighbor != null) {
                    plan.remove(index);
                    return neighbor;
                }
            }
            if (!draft.movesToNeighbor(findNode(index++))) {
                return null;
            }
        }
        for (; isInRun(findNode(index)); index++) {
            if (plan.get(index) instanceof Has has
                    && has.filter().ids() != null
                    && has.filter().ids().size() == 1) {
                ElementFilter remainder = has.filter().withIds(null);
                if (remainder.isEmpty()) {
                    plan.remove(index);
                } else {
                    plan.set(index, new Has(remainder));
                }
                return toElementId(has.filter().ids().iterator().next());
            }
        }
        return null;
    }

    /** Returns the id in {@code where(otherV().hasId(id))}. */
    private static @Nullable ElementId findEndpointTest(ExpansionDraft draft, PlanNode node) {
        if (!(node instanceof Exists exists)
                || exists.isNegated()
                || exists.children().size() != 1) {
            return null;
        }
        List<PlanNode> test = exists.children().getFirst();
        return test.size() == 2 && draft.movesToNeighbor(test.getFirst()) ? findOnlyId(test.getLast()) : null;
    }

    /** Returns the id if {@code node} tests nothing but that an element has it. */
    private static @Nullable ElementId findOnlyId(PlanNode node) {
        Set<Object> ids = node instanceof Has has ? has.filter().findExactIds() : null;
        return ids != null && ids.size() == 1 ? toElementId(ids.iterator().next()) : null;
    }

    /** Returns the bound if {@code where} compares a property of the edge with a value that is known before the edge is. */
    private static @Nullable Bound findBound(Where where, List<PlanNode> edgeLabels) {
        String key = findKey(where.children().getFirst());
        List<PlanNode> operand = where.children().getLast();
        if (where.comparison() == null
                || key == null
                || !(operand.getFirst() instanceof Select select)
                || Plans.containsNode(
                        edgeLabels, node -> ((Label) node).labels().contains(select.key()))) {
            return null;
        }
        // The comparison itself stays, and reports a missing label only if there is an edge.
        List<PlanNode> lenientOperand = new ArrayList<>(operand);
        lenientOperand.set(0, new Select(select.key(), select.pop(), false));
        return new Bound(key, where.comparison(), lenientOperand);
    }

    /** Returns the property by which {@code sort} orders first, if it has a total order. */
    private static @Nullable PropertyOrder findOrder(Sort sort) {
        String key = sort.tieBreaker() == null ? null : findKey(sort.children().getFirst());
        return key == null ? null : new PropertyOrder(key, sort.orders().getFirst() == Order.desc);
    }

    /**
     * Returns the filters that pass exactly the edges for which all operands of {@code sort} after the first have a result,
     * or null if there are none. The sort drops the other edges, so they must not count toward a limit.
     */
    private static @Nullable List<PropertyFilter> findRequiredKeys(Sort sort) {
        List<PropertyFilter> filters = new ArrayList<>(0);
        for (List<PlanNode> operand : sort.children().subList(1, sort.children().size())) {
            String key = findKey(operand);
            if (key != null) {
                filters.add(PropertyFilter.of(key, Operator.EXISTS, true));
            } else if (!operand.stream().allMatch(Plans::isOneToOne)) {
                return null;
            }
        }
        return filters;
    }

    private static boolean hasStorageTieOrder(Sort sort) {
        return sort.tieBreaker() != null && sort.tieBreaker().order().equals(findOrder(sort));
    }

    static @Nullable String findKey(List<PlanNode> operand) {
        return operand.size() == 1
                        && operand.getFirst() instanceof ReadProperties read
                        && (read.view() == PropertyView.VALUE || read.view() == PropertyView.VALUES)
                        && read.keys().size() == 1
                ? read.keys().getFirst()
                : null;
    }

    /** Beside a write, a filter must not cross a sort or {@code dedup}, which determine the writes that it sees. */
    private boolean isInRun(@Nullable PlanNode node) {
        return (node instanceof Filter && !Plans.containsWrite(node))
                || node instanceof Label
                || (node instanceof Sort && !query.isMutating())
                || (node instanceof Dedup dedup && dedup.children().isEmpty() && !query.isMutating());
    }

    private int skipLabels(int start) {
        int index = start;
        while (findNode(index) instanceof Label) {
            index++;
        }
        return index;
    }

    private @Nullable PlanNode findNode(int index) {
        return index < plan.size() ? plan.get(index) : null;
    }

    private static ElementId toElementId(Object id) {
        return Objects.requireNonNull(ElementId.tryConvert(id));
    }
}
