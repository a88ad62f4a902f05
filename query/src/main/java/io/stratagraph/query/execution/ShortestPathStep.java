package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.value.ElementValue;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds one shortest path per row with a breadth-first search from both ends. After every batch it continues the side
 * whose current level appears cheaper, so it leaves the edges of a supernode unread while the other side can advance.
 *
 * <p>Invariant: every path has more than {@code forward.depth + backward.depth} hops. A path with one hop more is
 * therefore a shortest one. A path that joins two incomplete levels has two more, and is a shortest one as soon as either
 * level is complete.
 *
 * <p>Until all targets are known, only the forward side runs, and it tests each vertex that it reaches. An index lists the targets at the
 * same pace, so many targets are found by the test, and few from both ends.
 */
final class ShortestPathStep implements WindowOperator.Step {
    private static final int VISIT_BYTES = 512;

    /** Reading the edges of one more vertex costs about as much as this many edges. */
    private static final int EDGES_PER_LIST = 32;

    private static final int MAX_TARGET_COUNT = 65_536;

    /** The searches of this many rows share round trips. */
    private static final int MAX_WINDOW_SIZE = 64;

    /** A search that has visited more vertices waits for the earlier ones, so that one large search is in memory at a time. */
    private static final int MAX_CONCURRENT_VISIT_COUNT = 512;

    private final Scope scope;
    private final ShortestPath node;

    /** Null unless an index lists the targets. */
    private final @Nullable Search targetSearch;

    /** The unfinished searches of the current window, in the order of their rows. */
    private final Set<PathSearch> searches = new LinkedHashSet<>();

    /** The first arrival of one side at a vertex, after {@code hopCount} hops. */
    private record Visit(PathNode path, int hopCount) {}

    /** The search from one end. */
    private static final class Side {
        final List<PlanNode> hop;
        final Map<Object, Visit> visits = new HashMap<>();

        /** The vertices that the next level starts from. */
        ArrayDeque<TraverserBatch> frontier = new ArrayDeque<>();

        int frontierSize;

        /** The number of complete levels. */
        int depth;

        /** The estimated cost of the current or next level, which grows with the edges that it has returned. */
        long levelCost;

        @Nullable
        Operator level;

        Side(List<PlanNode> hop) {
            this.hop = hop;
        }

        void addOrigin(VertexValue origin) {
            PathNode path = PathNode.EMPTY_FULL.moveTo(origin);
            visits.put(origin, new Visit(path, 0));
            TraverserBatch.of(new Row(origin, 0, 1, path, null)).appendTo(frontier, 0);
            frontierSize++;
            levelCost += EDGES_PER_LIST;
        }

        boolean hasEnded() {
            return level == null && frontierSize == 0;
        }

        /** Returns the next arrivals, an empty batch at the end of a level, or null to suspend. */
        @Nullable
        TraverserBatch pollLevel(Scope scope) {
            if (level == null) {
                level = Operators.createPipeline(scope, hop, Operator.emitBatches(frontier));
                frontier = new ArrayDeque<>();
                frontierSize = 0;
            }
            // Any row may be the last that is needed.
            TraverserBatch rows = level.poll(_ -> 1);
            if (rows != null && rows.isEmpty()) {
                level = null;
                depth++;
                // Of two equal frontiers, the one that edges led to is more likely to have a supernode.
                levelCost = (long) EDGES_PER_LIST * frontierSize + depth;
            } else if (rows != null) {
                levelCost += rows.size();
            }
            return rows;
        }
    }

    ShortestPathStep(Scope scope, ShortestPath node) {
        this.scope = scope;
        this.node = node;
        Search search = Search.ALL.withFilter(node.target());
        this.targetSearch = node.target().findExactIds() != null
                        || new SearchStep(scope, search).planSearch().isScan()
                ? null
                : search;
    }

    @Override
    public int getFirstWindowSize(long rowCount) {
        return Math.clamp(rowCount, 1, MAX_WINDOW_SIZE);
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return MAX_WINDOW_SIZE;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        searches.clear();
        for (int row = 0; row < window.size(); row++) {
            searches.add(new PathSearch(
                    TraverserBatch.of(window.getRow(row)),
                    Values.castValue(window.getValue(row), VertexValue.class, "A step to adjacent elements")));
        }
        return new UnionOperator(searches.stream().map(Operator::emitOnce).toList(), false, true);
    }

    private final class PathSearch implements Operator.BatchTask {
        private final TraverserBatch input;
        private final Scope searchScope = scope.openChild(1);
        private final VertexValue source;
        private final Side forward = new Side(node.forwardHop());
        private final Side backward = new Side(node.backwardHop());

        /** Lists the targets that are not yet origins of {@code backward}; null if nothing lists them. */
        private @Nullable Operator targets;

        private boolean knowsTargets;

        /** The earlier values of the input, which a simple path must not repeat. */
        private final Set<@Nullable Object> excludedValues = new HashSet<>();

        /** Passes those of the last arrivals that are targets. */
        private @Nullable Operator targetTest;

        /** The elements of the shortest path so far; empty without one. */
        private List<@Nullable Object> bestPath = List.of();

        private long bestHopCount = PlanNode.UNBOUNDED;

        PathSearch(TraverserBatch input, VertexValue source) {
            this.input = input;
            this.source = source;
            PathNode earlierPath = node.readsEarlierPath() ? input.getPath(0) : null;
            if (earlierPath != null) {
                earlierPath.getValues().stream()
                        .filter(value -> value instanceof ElementValue && !value.equals(source))
                        .forEach(excludedValues::add);
            }
            if (earlierPath == null || earlierPath.isSimple()) {
                forward.addOrigin(source);
            }
            Set<Object> ids = node.target().findExactIds();
            knowsTargets = ids != null;
            if (ids != null) {
                ids.forEach(id -> addTarget(new VertexValue(Objects.requireNonNull(ElementId.tryConvert(id)))));
            } else if (targetSearch != null) {
                targets = Operators.createOperator(
                        searchScope,
                        targetSearch,
                        Operator.emitBatch(TraverserBatch.of(scope.context.createStartRow())));
            }
        }

        private boolean mustWait() {
            return forward.visits.size() + backward.visits.size() > MAX_CONCURRENT_VISIT_COUNT
                    && !searches.iterator().next().equals(this);
        }

        private void addTarget(VertexValue target) {
            if ((node.allowsCycle() || !target.equals(source)) && !excludedValues.contains(target)) {
                searchScope.changeMemory(VISIT_BYTES);
                backward.addOrigin(target);
            }
        }

        /** Advances until a target is reached, none can be, or all are known. Returns false if the query must suspend. */
        private boolean searchForward() {
            while (!knowsTargets
                    && bestPath.isEmpty()
                    && (targetTest != null || (forward.depth < node.maxHopCount() && !forward.hasEnded()))) {
                if (mustWait()) {
                    return false;
                }
                boolean listsTargets = targetTest == null
                        && targets != null
                        && backward.frontierSize < Math.min(forward.visits.size(), MAX_TARGET_COUNT);
                TraverserBatch rows = targetTest != null
                        ? targetTest.poll(_ -> 1)
                        : listsTargets ? Objects.requireNonNull(targets).poll(_ -> 1) : forward.pollLevel(searchScope);
                if (rows == null) {
                    return false;
                }
                if (targetTest != null) {
                    targetTest = null;
                    bestPath = rows.isEmpty()
                            ? bestPath
                            : Objects.requireNonNull(rows.getPath(0)).getValues();
                } else if (listsTargets) {
                    knowsTargets = rows.isEmpty();
                    IntStream.range(0, rows.size())
                            .forEach(index -> addTarget((VertexValue) Objects.requireNonNull(rows.getValue(index))));
                } else {
                    TraverserBatch arrivals =
                            rows.retainRows(index -> (!isExcluded(rows, index) && addVisit(forward, rows, index))
                                    || (node.allowsCycle() && source.equals(rows.getValue(index))));
                    targetTest = arrivals.isEmpty()
                            ? null
                            : Operators.createOperator(
                                    searchScope, new Has(node.target()), Operator.emitBatch(arrivals));
                }
            }
            return true;
        }

        @Override
        public @Nullable TraverserBatch pollBatch() {
            if (!searchForward()) {
                return null;
            }
            while (knowsTargets
                    && !forward.hasEnded()
                    && !backward.hasEnded()
                    && forward.depth + backward.depth < Math.min(bestHopCount - 1, node.maxHopCount())) {
                Side side = backward.hop.isEmpty() || forward.levelCost <= backward.levelCost ? forward : backward;
                TraverserBatch rows = mustWait() ? null : side.pollLevel(searchScope);
                if (rows == null) {
                    return null;
                }

                for (int index = 0; index < rows.size(); index++) {
                    if (!isExcluded(rows, index)) {
                        visitVertex(side, rows, index);
                    }
                }
            }
            searchScope.close();
            searches.remove(this);
            return bestPath.isEmpty() ? Operator.END : createResult();
        }

        private boolean isExcluded(TraverserBatch rows, int index) {
            return !excludedValues.isEmpty()
                    && !Collections.disjoint(
                            excludedValues,
                            Objects.requireNonNull(rows.getPath(index)).getValues());
        }

        private void visitVertex(Side side, TraverserBatch rows, int index) {

            boolean isForward = side.equals(forward);
            Visit opposite = (isForward ? backward : forward).visits.get(rows.getValue(index));
            if (opposite != null) {
                Visit visit = new Visit(Objects.requireNonNull(rows.getPath(index)), side.depth + 1);
                joinPaths(isForward ? visit : opposite, isForward ? opposite : visit);
            }
            if (bestPath.isEmpty()) {
                addVisit(side, rows, index);
            }
        }

        /** Returns whether this is the first arrival of {@code side} at the vertex. */
        private boolean addVisit(Side side, TraverserBatch rows, int index) {
            boolean isFirst = side.visits.putIfAbsent(
                            rows.getValue(index),
                            new Visit(Objects.requireNonNull(rows.getPath(index)), side.depth + 1))
                    == null;
            if (isFirst) {
                searchScope.changeMemory(VISIT_BYTES);
                rows.appendTo(side.frontier, index);
                side.frontierSize++;
            }
            return isFirst;
        }

        /** Records the path through the vertex of both visits, if it is the shortest so far. */
        private void joinPaths(Visit fromSource, Visit fromTarget) {
            int hopCount = fromSource.hopCount + fromTarget.hopCount;
            if (hopCount < bestHopCount && hopCount <= node.maxHopCount()) {
                bestHopCount = hopCount;
                bestPath = fromSource.path.getValues();
                bestPath.removeLast();
                bestPath.addAll(fromTarget.path.getValues().reversed());
            }
        }

        private TraverserBatch createResult() {
            TraverserBatch row = input;
            List<?> moves =
                    node.returnsPath() ? List.of(Values.createPath(bestPath)) : bestPath.subList(1, bestPath.size());
            for (Object value : moves) {
                TraverserBatch moved = new TraverserBatch(1);
                moved.addMove(row, 0, value);
                row = moved;
            }
            return row;
        }
    }
}
