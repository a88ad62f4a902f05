package io.stratagraph.transaction;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the steps after a read require of its edges. Under snapshot isolation, it decides whether the read would have found an added edge. */
public interface EdgeTest {
    /** In ascending order, so a conjunction has the least verdict of its parts. */
    enum Verdict {
        FAILS,
        UNKNOWN,
        PASSES;

        public static Verdict of(boolean passes) {
            return passes ? PASSES : FAILS;
        }

        public Verdict and(Verdict other) {
            return compareTo(other) <= 0 ? this : other;
        }

        public Verdict or(Verdict other) {
            return compareTo(other) >= 0 ? this : other;
        }

        public Verdict negate() {
            return this == UNKNOWN ? this : of(this == FAILS);
        }
    }

    EdgeTest NONE = (_, _) -> Verdict.PASSES;

    /** {@code neighbor} is the vertex at the other end of {@code edge}, or null if that is not known. */
    Verdict testEdge(EdgeRecord edge, @Nullable VertexRecord neighbor);

    /**
     * Returns whether one of {@code edges} passes the later steps.
     *
     * @param untestedCount the most edges that the result of the read has besides {@code edges}
     * @param neighbors as in {@link #testEdge}
     */
    default Verdict testResult(
            List<EdgeRecord> edges, int untestedCount, Function<EdgeRecord, @Nullable VertexRecord> neighbors) {
        return Verdict.of(!edges.isEmpty());
    }

    /** Returns filters that every edge passes that passes this test. */
    default List<PropertyFilter> listRequiredFilters() {
        return List.of();
    }

    /** Returns whether a further condition, which this test does not evaluate, decides on what passes it. */
    default boolean hasUnknownCondition() {
        return false;
    }

    /** Returns whether the later steps use only the existence, count, sum, mean or an extreme of what passes this test. */
    default boolean isAggregated() {
        return false;
    }
}
