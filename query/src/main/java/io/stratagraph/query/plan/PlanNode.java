package io.stratagraph.query.plan;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.Operator;
import io.stratagraph.query.language.TieBreaker;
import io.stratagraph.query.plan.value.Combiner;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.query.plan.value.ValueFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.jspecify.annotations.Nullable;

/**
 * One step of a logical plan. A plan is a list of nodes, each of which consumes the rows of the one before it.
 *
 * <p>A row is a traverser. A child plan runs for many inputs at once, and the rows that descend from one input form an
 * <em>invocation</em>; limits, sorts and reductions keep separate state per invocation. An <em>operand</em> is a child plan of
 * which only the first result per input is used.
 */
public sealed interface PlanNode {
    /** The limit of a range without an end. */
    long UNBOUNDED = Long.MAX_VALUE;

    default List<List<PlanNode>> children() {
        return List.of();
    }

    /** Maps a row to at most one value, without a read or a child plan. */
    sealed interface Scalar extends PlanNode {}

    /** Passes or drops each row, independently of the others. */
    sealed interface Filter extends PlanNode {}

    /** Has no output before the end of its input. */
    sealed interface Barrier extends PlanNode {}

    /** Changes the graph once per row. Its children are operands. */
    sealed interface Write extends PlanNode {}

    /** {@code V(ids)} without the test for existence. */
    record Lookup(List<ElementId> ids) implements PlanNode {}

    /**
     * {@code V()} with a filter.
     *
     * @param limit how many vertices the later steps use at most
     * @param disjunctions what the residual and later filters require, which indexes may serve
     * @param correlations comparisons with values of the input row, which later filters make and indexes may serve
     */
    record Search(
            ElementFilter filter,
            KeyDemand keys,
            long limit,
            List<Disjunction> disjunctions,
            List<Correlation> correlations)
            implements PlanNode {
        public static final Search ALL = new Search(ElementFilter.ALL, KeyDemand.NONE, UNBOUNDED, List.of(), List.of());

        public Search withFilter(ElementFilter newFilter) {
            return new Search(newFilter, keys, limit, disjunctions, correlations);
        }

        public Search withKeys(KeyDemand newKeys) {
            return new Search(filter, newKeys, limit, disjunctions, correlations);
        }

        public Search withCorrelations(List<Correlation> newCorrelations) {
            return new Search(filter, keys, limit, disjunctions, newCorrelations);
        }

        @Override
        public List<List<PlanNode>> children() {
            return correlations.isEmpty()
                    ? List.of()
                    : correlations.stream().map(Correlation::operand).toList();
        }
    }

    /**
     * An element passes only if one of its values of {@code key} has the relation {@code operator} to a result of {@code operand}.
     *
     * @param key null for the element itself or its id
     * @param operand takes the input row of the read, and has at most one result: a collection
     * @param isAlternative whether the element only has to meet one of the search's correlations that have this flag
     */
    record Correlation(@Nullable String key, Operator operator, List<PlanNode> operand, boolean isAlternative) {}

    /**
     * Runs {@code source}, {@code steps} and {@code sort} for each row. If an index or an edge order supplies {@code order}, it reads
     * only as far as its results are used.
     *
     * @param source a {@link Search}, or an {@link Expand} to edges
     * @param steps have no effect, and no state that a part of the input changes
     * @param limit how many results per row the later steps use at most
     * @param isSortRepeated whether a later step sorts or reduces the results, which then need no order
     */
    record OrderedRead(
            PlanNode source, List<PlanNode> steps, Sort sort, ReadOrder order, long limit, boolean isSortRepeated)
            implements PlanNode {
        @Override
        public List<List<PlanNode>> children() {
            return List.of(listNodes());
        }

        /** Returns whether the later step is {@code min()} or {@code max()}, for which {@code sort} stands. */
        public boolean precedesExtremum() {
            return sort.limit() > limit;
        }

        /** Returns the plan with the same results that reads all of {@code source}. */
        public List<PlanNode> listNodes() {
            List<PlanNode> nodes = new ArrayList<>(steps);
            nodes.addFirst(source);
            if (!isSortRepeated) {
                nodes.add(sort);
            }
            return nodes;
        }
    }

    /**
     * {@code E()} with a filter. Its {@code disjunctions} and {@code correlations} are like those of a {@link Search}.
     *
     * @param filter has no residual
     * @param isCounted whether only the number of edges is used, so that any rows with that total bulk may stand for them
     */
    record EdgeScan(
            ElementFilter filter, boolean isCounted, List<Disjunction> disjunctions, List<Correlation> correlations)
            implements PlanNode {
        public static final EdgeScan ALL = new EdgeScan(ElementFilter.ALL, false, List.of(), List.of());

        public EdgeScan withCorrelations(List<Correlation> newCorrelations) {
            return new EdgeScan(filter, isCounted, disjunctions, newCorrelations);
        }

        @Override
        public List<List<PlanNode>> children() {
            return correlations.stream().map(Correlation::operand).toList();
        }
    }

    /** Runs {@code ordered} if storage keeps the edges with {@code labels} sorted by {@code key}, and else {@code unordered}. Neither has state. */
    record ChooseByEdgeOrder(List<String> labels, String key, List<PlanNode> ordered, List<PlanNode> unordered)
            implements PlanNode {
        @Override
        public List<List<PlanNode>> children() {
            return List.of(ordered, unordered);
        }
    }

    /** {@code E(ids)}. */
    record EdgeLookup(List<Object> ids) implements PlanNode {}

    /**
     * Moves from a vertex to its edges or neighbors. If the queries count, it multiplies the row's bulk by the count.
     * If they summarize a key, it moves to that key's values, or to one {@code NumberSummary} that stands for them.
     *
     * @param queries one per direction, and otherwise equal
     * @param includesTies whether the limit includes one spare edge, and a tie with that edge makes the read add all others
     * @param bound a comparison of an edge property with a value of the row, which storage evaluates per vertex
     * @param endConditions if there are any, later filters pass only the edges that meet one of them
     */
    record Expand(
            List<AdjacencyQuery> queries,
            boolean includesTies,
            @Nullable Bound bound,
            EdgeFilters laterFilters,
            List<EndCondition> endConditions)
            implements PlanNode {
        public Expand(List<AdjacencyQuery> queries, boolean includesTies, @Nullable Bound bound) {
            this(queries, includesTies, bound, EdgeFilters.NONE, List.of());
        }

        public AdjacencyQuery getQuery() {
            return queries.get(0);
        }

        @Override
        public List<List<PlanNode>> children() {
            if (endConditions.isEmpty()) {
                return bound == null ? List.of() : List.of(bound.operand);
            }
            return endConditions.stream()
                    .map(EndCondition::operand)
                    .filter(operand -> !operand.isEmpty())
                    .toList();
        }
    }

    /**
     * The vertex at the other end of an edge passes {@code filter}, and is a result of {@code operand} unless that is empty.
     *
     * @param operand like that of a {@link Correlation}; its list has vertices or ids
     * @param acceptsEitherEnd whether the vertex at which the edge was read may meet the condition instead
     */
    record EndCondition(ElementFilter filter, List<PlanNode> operand, boolean acceptsEitherEnd) {}

    /** The condition {@code key comparison operand} on the edges of an {@link Expand}. */
    record Bound(String key, Compare comparison, List<PlanNode> operand) {}

    /**
     * Makes the one move of {@code source}, for later steps that use only distinct results. It omits the moves that fail
     * {@code conditions}, and those that an earlier row with the same vertex and {@code history} has made and passed.
     *
     * @param conditions the step labels and filters that follow this node, and stay there
     */
    record ExpandDistinct(List<PlanNode> source, List<PlanNode> conditions, HistoryUse history) implements PlanNode {
        @Override
        public List<List<PlanNode>> children() {
            return List.of(source, conditions);
        }
    }

    /**
     * Precedes an {@link Expand} with {@code bound}, for later steps that use only distinct results. It drops a row if
     * the bound of an earlier row with the same vertex and {@code history} admits all edges that its own does.
     *
     * @param mayReorder whether the bound of a later row counts too
     */
    record DropDominated(Bound bound, HistoryUse history, boolean mayReorder) implements PlanNode {
        @Override
        public List<List<PlanNode>> children() {
            return List.of(bound.operand);
        }
    }

    /**
     * Passes the elements that satisfy {@code filter}, and loads {@code keys} of such vertices in the same read.
     *
     * @param testsExistence whether an element may be absent
     */
    record Has(ElementFilter filter, KeyDemand keys, boolean testsExistence) implements Filter {
        public Has(ElementFilter filter) {
            this(filter, KeyDemand.NONE, false);
        }
    }

    /** Reads {@code keys} of the rows that are vertices, once for all the children of the next step. */
    record Load(KeyDemand keys) implements Filter {}

    /** Reads the label or properties of an element. */
    record ReadProperties(PropertyView view, List<String> keys) implements PlanNode {
        /** Returns whether this is {@code values(key)} or {@code by(key)}. */
        public boolean readsOneValue() {
            return (view == PropertyView.VALUE || view == PropertyView.VALUES) && keys.size() == 1;
        }

        public KeyDemand getDemand() {
            return view == PropertyView.LABEL
                    ? KeyDemand.LABEL
                    : keys.isEmpty() ? KeyDemand.ALL : new KeyDemand(true, keys);
        }
    }

    /** {@code id}. */
    record Identify() implements Scalar {}

    /** {@code outV} or {@code inV}; with a null {@code end}, {@code otherV}. */
    record Endpoint(@Nullable Direction end) implements Scalar {}

    /** A function of the row's value; it is total if it has a result for every value. */
    record Compute(String name, ValueFunction function, boolean isTotal) implements Scalar {}

    /** The entry of the current map or else the step label named {@code key}. If required, its absence is an error. */
    record Select(String key, Pop pop, boolean isRequired) implements Scalar {}

    /** {@code path}, between the first entries that have the given step labels. */
    record ReadPath(@Nullable String fromLabel, @Nullable String toLabel) implements Scalar {}

    /** {@code sack()}. */
    record ReadSack() implements Scalar {}

    /** {@code loops} of the innermost loop, or of the one named {@code loopName}. */
    record ReadLoops(@Nullable String loopName) implements Scalar {}

    /** Moves a row to each of the values that {@code function} returns. */
    record Unfold(String name, Function<@Nullable Object, Collection<?>> function) implements PlanNode {}

    /** {@code as}. */
    record Label(List<String> labels) implements PlanNode {}

    /** Gives the row the path and the sack of a new traverser, as a modulator of a selected value has. */
    record Detach() implements PlanNode {}

    /** Tests the row's value. */
    record Test(String name, Predicate<@Nullable Object> predicate) implements Filter {}

    /** {@code simplePath} or {@code cyclicPath}. */
    record TestPath(boolean isSimple) implements Filter {}

    /** Passes a row if any of the children has a result, or if none has and the node is negated. */
    record Exists(List<List<PlanNode>> children, boolean isNegated) implements Filter {}

    /**
     * Passes a row if all operands have a result and {@code test} returns true for them.
     *
     * @param comparison not null if {@code test} is this comparison of two operands
     */
    record Where(
            List<List<PlanNode>> children,
            Combiner test,
            @Nullable Compare comparison) implements Filter {}

    /** Moves a row to a function of its operands, of which some may be absent. It is total if it always has a result. */
    record Combine(String name, List<List<PlanNode>> children, Combiner combiner, boolean isTotal)
            implements PlanNode {}

    /** {@code sack(operator)} with one operand. */
    record UpdateSack(List<List<PlanNode>> children, BinaryOperator<@Nullable Object> operator) implements PlanNode {}

    /** Applies the operands in rotation to the objects of a path, and drops the row if one has no result. */
    record MapPath(List<List<PlanNode>> children) implements PlanNode {}

    /** {@code order(local)}, with one order per operand. */
    record SortItems(List<List<PlanNode>> children, List<Order> orders) implements PlanNode {}

    /**
     * Runs the children in turn for each row until one has results: {@code coalesce}, {@code optional}, and with one
     * child {@code local} and {@code flatMap}.
     *
     * @param keepsHistory whether a result keeps its own path and sack, instead of extending those of the input
     */
    record Apply(List<List<PlanNode>> children, boolean keepsHistory) implements PlanNode {}

    /**
     * {@code union}, or with a selector {@code choose}.
     *
     * @param collectsInput whether an option has a barrier, and therefore takes all rows of an invocation together
     */
    record Branch(@Nullable Selector selector, List<List<PlanNode>> options, boolean collectsInput)
            implements PlanNode {
        @Override
        public List<List<PlanNode>> children() {
            return selector == null ? options : Plans.concatenate(List.of(selector.operand), options);
        }
    }

    /** Chooses the index of an option of a {@link Branch} from the result of {@code operand}, which may be absent. */
    record Selector(List<PlanNode> operand, ToIntFunction<@Nullable Object> router) {}

    /**
     * {@code repeat}, breadth first. A {@link Dedup} in the body keeps its state across iterations; ranges and sorts
     * apply per iteration.
     *
     * @param inputLimit how many input rows start together; all of them with {@link Integer#MAX_VALUE}
     */
    record Repeat(@Nullable String name, List<PlanNode> body, LoopTest before, LoopTest after, int inputLimit)
            implements PlanNode {
        @Override
        public List<List<PlanNode>> children() {
            List<List<PlanNode>> children =
                    new ArrayList<>(Arrays.asList(before.until, before.emit, body, after.until, after.emit));
            children.removeIf(Objects::isNull);
            return children;
        }
    }

    /** The conditions at one end of a loop's body. A row leaves if {@code until} has a result, or after {@code times} iterations. */
    record LoopTest(
            @Nullable List<PlanNode> until,
            long times,
            @Nullable List<PlanNode> emit) {
        public static final LoopTest NONE = new LoopTest(null, UNBOUNDED, null);
    }

    /**
     * Moves a vertex along one shortest path of at least one hop to a vertex that passes {@code target}. It searches from both ends once it
     * knows all of those.
     *
     * @param backwardHop empty if the hop cannot be reversed, so that the search runs only from the first vertex
     * @param allowsCycle whether the path may end at its first vertex. If not, a row that moves along it also repeats no value of its earlier path
     * @param returnsPath whether the row moves to the path as one value, instead of along it
     */
    record ShortestPath(
            List<PlanNode> forwardHop,
            List<PlanNode> backwardHop,
            ElementFilter target,
            boolean allowsCycle,
            long maxHopCount,
            boolean returnsPath)
            implements PlanNode {
        /** Returns whether the result depends on the path by which a row has reached the first vertex. */
        public boolean readsEarlierPath() {
            return !allowsCycle && !returnsPath;
        }

        @Override
        public List<List<PlanNode>> children() {
            return target.needsRecord()
                    ? List.of(forwardHop, backwardHop, List.of(new Has(target)))
                    : List.of(forwardHop, backwardHop);
        }
    }

    /** Passes the rows of each invocation with an index in [low, high). */
    record Range(long low, long high) implements PlanNode {}

    /**
     * Passes the first row of each value, or of each tuple of operands if there are any.
     *
     * @param spansIterations whether the state lasts for all iterations of the enclosing loop
     */
    record Dedup(List<List<PlanNode>> children, boolean spansIterations) implements PlanNode {}

    /**
     * Replaces equal rows by the first of them with their total bulk. If complete, it is {@code barrier()}.
     *
     * @param keepsBulks false if a later {@code dedup} discards the bulks, which then cannot overflow
     */
    record MergeRows(boolean isComplete, boolean keepsBulks) implements PlanNode {}

    /**
     * A stable sort with one order per operand. It drops the rows for which an operand has no result.
     *
     * @param limit how many rows per invocation the later steps use at most
     */
    record Sort(
            List<List<PlanNode>> children,
            List<Order> orders,
            @Nullable TieBreaker tieBreaker,
            long limit) implements Barrier {}

    /** {@code tail}. */
    record Tail(long count) implements Barrier {}

    /** Emits at most one row per invocation. */
    record Reduce(Reduction reduction) implements Barrier {}

    /** Emits one map per invocation, from each result of the operand {@code key} to the first result of {@code value} on its rows. */
    record GroupBy(List<PlanNode> key, List<PlanNode> value) implements Barrier {
        @Override
        public List<List<PlanNode>> children() {
            return List.of(key, value);
        }
    }

    /** {@code aggregate(key)} with one operand: adds its results to the side effect, and then passes the rows. A {@link Select} reads that. */
    record Aggregate(String key, List<List<PlanNode>> children) implements Barrier {}

    /** Consumes all rows, for the effects of the earlier steps. */
    record Discard() implements Barrier {}

    /**
     * Passes one traverser at a time, so that the later steps see the writes for the traversers before it.
     *
     * @param prefetch a plan without writes that runs on each whole batch first, to fill the caches of the later steps
     */
    record Unbatch(List<List<PlanNode>> prefetch) implements PlanNode {}

    /** Runs {@code node} with one traverser at a time in each step of its children. */
    record Interleave(PlanNode node) implements PlanNode {
        @Override
        public List<List<PlanNode>> children() {
            return List.of(List.of(node));
        }
    }

    /** {@code addV}; the operands are the values of {@code computedKeys}. */
    record AddVertex(ElementTemplate template, List<String> computedKeys, List<List<PlanNode>> children)
            implements Write {}

    /** {@code addE}; the operands are the values of {@code computedKeys}, the source and the target. */
    record AddEdge(ElementTemplate template, List<String> computedKeys, List<List<PlanNode>> children)
            implements Write {}

    /** {@code property} with single cardinality and one operand. Only a vertex accepts an explicit cardinality. */
    record SetProperty(String key, List<List<PlanNode>> children, boolean hasCardinality) implements Write {}

    /** {@code property(map)} with literal values. */
    record SetProperties(Map<String, Object> properties) implements Write {}

    /** {@code properties(keys).drop()}. */
    record DropProperties(List<String> keys) implements Write {}

    /** {@code drop} of an element. */
    record Drop() implements Write {}

    /** {@code mergeV} with literal maps. */
    record MergeVertex(ElementTemplate search, ElementTemplate onCreate, Map<String, Object> onMatch)
            implements Write {}

    /** {@code mergeE} with literal maps; the operands are the source and the target. */
    record MergeEdge(
            ElementTemplate search,
            ElementTemplate onCreate,
            Map<String, Object> onMatch,
            List<List<PlanNode>> children)
            implements Write {}

    /**
     * {@code mergeV} or {@code mergeE} whose maps are the results of operands. An operand is null if the step lacks that option.
     *
     * @param hasLiteralSearch whether {@code search} stands for a map in the query, which may be empty
     * @param onMatch takes the match
     */
    record ComputedMerge(
            boolean isEdge,
            boolean hasLiteralSearch,
            List<PlanNode> search,
            @Nullable List<PlanNode> onCreate,
            @Nullable List<PlanNode> onMatch,
            @Nullable List<PlanNode> outVertex,
            @Nullable List<PlanNode> inVertex)
            implements Write {
        @Override
        public List<List<PlanNode>> children() {
            return Stream.of(search, onCreate, onMatch, outVertex, inVertex)
                    .filter(Objects::nonNull)
                    .toList();
        }
    }

    /** {@code property(set, key, value)} with a literal value. */
    record AddToSet(String key, Object value) implements Write {}

    /** Passes each row, after it has read for all of them what {@code lookup}, a {@link ComputedMerge} or a correlated {@link Search} or {@link EdgeScan}, will read for one. */
    record Prefetch(PlanNode lookup) implements PlanNode {}

    /** {@code call('search', parameters)}. */
    record TermSearch(Map<?, ?> parameters) implements PlanNode {}
}
