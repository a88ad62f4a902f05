package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds one shortest path per row with a breadth-first search from both ends. After every batch it continues the side
 * whose current level appears cheaper, so it leaves the edges of a supernode unread while the other side can advance.
 *
 * <p>Invariant: every path has more than {@code forward.depth + backward.depth} hops. A path with one hop more is
 * therefore a shortest one. A path that joins two incomplete levels has two more, and is a shortest one as soon as either
 * level is complete.
 */
final class ShortestPathStep implements WindowOperator.Step {
    private static final int VISIT_BYTES = 512;

    /** Reading the edges of one more vertex costs about as much as this many edges. */
    private static final int EDGES_PER_LIST = 32;

    private final Scope scope;
    private final ShortestPath node;

    /** The first arrival of one side at a vertex, after {@code hopCount} hops. */
    private record Visit(PathNode path, int hopCount) {}

    /** The search from one end. */
    private static final class Side {
        final List<PlanNode> hop;
        final Map<Object, Visit> visits = new HashMap<>();

        /** The vertices that the next level starts from. */
        ArrayDeque<TraverserBatch> frontier = new ArrayDeque<>();

        int frontierSize = 1;

        /** The number of complete levels. */
        int depth;

        /** The estimated cost of the current or next level, which grows with the edges that it has returned. */
        long levelCost = EDGES_PER_LIST;

        @Nullable
        Operator level;

        Side(List<PlanNode> hop, VertexValue origin) {
            this.hop = hop;
            PathNode path = PathNode.EMPTY_FULL.moveTo(origin);
            visits.put(origin, new Visit(path, 0));
            frontier.add(TraverserBatch.of(new Row(origin, 0, 1, path, null)));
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
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return 1;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        VertexValue source = Values.castValue(window.getValue(0), VertexValue.class, "A step to adjacent elements");
        if (!node.allowsCycle() && source.getId().equals(node.target())) {
            return _ -> Operator.END;
        }
        return Operator.emitOnce(new PathSearch(window, source));
    }

    private final class PathSearch implements Operator.BatchTask {
        private final TraverserBatch input;
        private final Scope searchScope = scope.openChild(1);
        private final Side forward;
        private final Side backward = new Side(node.backwardHop(), new VertexValue(node.target()));

        /** The elements of the shortest path so far; empty without one. */
        private List<@Nullable Object> bestPath = List.of();

        private long bestHopCount = PlanNode.UNBOUNDED;

        PathSearch(TraverserBatch input, VertexValue source) {
            this.input = input;
            this.forward = new Side(node.forwardHop(), source);
        }

        @Override
        public @Nullable TraverserBatch pollBatch() {
            while (forward.depth + backward.depth < Math.min(bestHopCount - 1, node.maxHopCount())) {
                Side side = forward.levelCost <= backward.levelCost ? forward : backward;
                TraverserBatch rows = side.pollLevel(searchScope);
                if (rows == null) {
                    return null;
                }
                if (rows.isEmpty() && side.frontierSize == 0) {
                    break;
                }
                for (int index = 0; index < rows.size(); index++) {
                    visitVertex(side, rows, index);
                }
            }
            searchScope.close();
            return bestPath.isEmpty() ? Operator.END : createResult();
        }

        private void visitVertex(Side side, TraverserBatch rows, int index) {
            Object vertex = rows.getValue(index);
            Visit visit = new Visit(Objects.requireNonNull(rows.getPath(index)), side.depth + 1);
            boolean isForward = side.equals(forward);
            Visit opposite = (isForward ? backward : forward).visits.get(vertex);
            if (opposite != null) {
                joinPaths(isForward ? visit : opposite, isForward ? opposite : visit);
            }
            if (bestPath.isEmpty() && side.visits.putIfAbsent(vertex, visit) == null) {
                searchScope.changeMemory(VISIT_BYTES);
                rows.appendTo(side.frontier, index);
                side.frontierSize++;
            }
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
