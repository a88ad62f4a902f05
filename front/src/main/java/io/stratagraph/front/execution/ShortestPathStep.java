package io.stratagraph.front.execution;

import io.stratagraph.front.execution.batch.PathNode;
import io.stratagraph.front.execution.batch.Row;
import io.stratagraph.front.execution.batch.TraverserBatch;
import io.stratagraph.front.plan.PlanNode;
import io.stratagraph.front.plan.PlanNode.ShortestPath;
import io.stratagraph.front.plan.value.Values;
import io.stratagraph.front.plan.value.VertexValue;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds one shortest path per row with a breadth-first search from both ends, which always advances the smaller frontier.
 *
 * <p>The first arrival at a vertex that the other side has visited gives a shortest path: both sides have completed all
 * their earlier levels, so a shorter path would have caused an earlier arrival.
 */
final class ShortestPathStep implements WindowOperator.Step {
    private static final int VISIT_BYTES = 512;

    private final Scope scope;
    private final ShortestPath node;

    /** The search from one end. */
    private static final class Side {
        final List<PlanNode> hop;
        /** The path from this end to each vertex that it has reached. */
        final Map<Object, PathNode> paths = new HashMap<>();

        ArrayDeque<TraverserBatch> frontier = new ArrayDeque<>();
        int frontierSize = 1;

        Side(List<PlanNode> hop, VertexValue origin) {
            this.hop = hop;
            PathNode path = PathNode.EMPTY_FULL.moveTo(origin);
            paths.put(origin, path);
            frontier.add(TraverserBatch.of(new Row(origin, 0, 1, path, null)));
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
        private boolean isForward;
        private @Nullable Operator level;

        PathSearch(TraverserBatch input, VertexValue source) {
            this.input = input;
            this.forward = new Side(node.forwardHop(), source);
        }

        @Override
        public @Nullable TraverserBatch pollBatch() {
            while (level != null || startLevel()) {
                // Any row may be the last that is needed.
                TraverserBatch rows = Objects.requireNonNull(level).poll(_ -> 1);
                if (rows == null) {
                    return null;
                }
                level = rows.isEmpty() ? null : level;
                for (int index = 0; index < rows.size(); index++) {
                    PathNode path = Objects.requireNonNull(rows.getPath(index));
                    PathNode opposite = (isForward ? backward : forward).paths.get(rows.getValue(index));
                    if (opposite != null) {
                        searchScope.close();
                        return isForward ? joinPaths(path, opposite) : joinPaths(opposite, path);
                    }
                    Side side = isForward ? forward : backward;
                    if (side.paths.putIfAbsent(rows.getValue(index), path) == null) {
                        searchScope.changeMemory(VISIT_BYTES);
                        rows.appendTo(side.frontier, index);
                        side.frontierSize++;
                    }
                }
            }
            searchScope.close();
            return Operator.END;
        }

        /** Returns false if one side has visited all that it can reach. */
        private boolean startLevel() {
            isForward = forward.frontierSize <= backward.frontierSize;
            Side side = isForward ? forward : backward;
            if (side.frontierSize == 0) {
                return false;
            }
            level = Operators.createPipeline(searchScope, side.hop, Operator.emitBatches(side.frontier));
            side.frontier = new ArrayDeque<>();
            side.frontierSize = 0;
            return true;
        }

        /** Moves the input along two paths that end at the same vertex. */
        private TraverserBatch joinPaths(PathNode fromSource, PathNode fromTarget) {
            TraverserBatch row = input;
            for (List<@Nullable Object> half :
                    List.of(fromSource.getValues(), fromTarget.getValues().reversed())) {
                for (Object value : half.subList(1, half.size())) {
                    TraverserBatch moved = new TraverserBatch(1);
                    moved.addMove(row, 0, value);
                    row = moved;
                }
            }
            return row;
        }
    }
}
