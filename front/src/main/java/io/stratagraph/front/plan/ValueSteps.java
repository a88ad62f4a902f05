package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;

import io.stratagraph.front.query.CanonicalPredicate;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.value.CanonicalValues;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.jspecify.annotations.Nullable;

/** The steps that need nothing but the value of a row. */
final class ValueSteps {
    static final Transform ID = Transform.mapRows(row -> row.value() instanceof EdgeValue edge
            ? edge.record.key().toClientId()
            : castOrDecline(row.value(), VertexValue.class).id.toValue());

    static final Transform OTHER_VERTEX = Transform.mapRows(row -> {
        EdgeValue edge = castOrDecline(row.value(), EdgeValue.class);
        return new VertexValue(edge.record.key().getVertex(edge.otherEnd));
    });

    static final Transform UNFOLD = (context, rows) -> {
        List<Row> output = new ArrayList<>();
        for (Row row : rows) {
            Collection<?> items = getItems(row.value());
            context.checkRows(output.size() + items.size());
            for (Object item : items) {
                output.add(row.moveTo(castOrDecline(item, Object.class)));
            }
        }
        return CompletableFuture.completedFuture(output);
    };

    /** {@code discard}: its demand is unbounded, because the steps before it run for their effects. */
    static final Barrier DISCARD = (context, rows, groupCount) -> CompletableFuture.completedFuture(List.of());

    private ValueSteps() {}

    /** {@code outV}, {@code inV} and {@code bothV}. */
    static Transform createEndpoints(List<Direction> ends) {
        return (context, rows) -> {
            List<Row> output = new ArrayList<>(rows.size() * ends.size());
            for (Row row : rows) {
                EdgeKey key = castOrDecline(row.value(), EdgeValue.class).record.key();
                for (Direction end : ends) {
                    output.add(row.moveTo(new VertexValue(key.getVertex(end))));
                }
            }
            return CompletableFuture.completedFuture(output);
        };
    }

    /** A reduction with {@code Scope.local}, over a list. */
    static Transform createLocalReduction(Reduction reduction) {
        return Transform.mapRows(row -> reduction.reduceValues(castOrDecline(row.value(), List.class)));
    }

    static Transform createIs(P<Object> predicate) {
        return Transform.filterRows(row -> testPredicate(predicate, Results.requireScalar(row.value())));
    }

    /** Converts the argument of {@code is} or {@code has}: a predicate, or a scalar to compare with. */
    @SuppressWarnings("unchecked")
    static P<Object> toPredicate(@Nullable Object argument) {
        return argument instanceof P<?> predicate
                ? (P<Object>) predicate
                : CanonicalPredicate.convert(P.eq(Results.requireScalar(argument)));
    }

    /** Declines where TinkerPop's predicate fails, as a text predicate does on a number. */
    static boolean testPredicate(P<Object> predicate, Object value) {
        try {
            return predicate.test(value);
        } catch (RuntimeException e) {
            throw new DeclinedException(
                    "A predicate failed with " + e.getClass().getSimpleName());
        }
    }

    /** Returns the form in which {@code dedup}, {@code group} and {@code simplePath} compare {@code value}. */
    static Object canonicalize(Object value) {
        return value instanceof VertexValue || value instanceof EdgeValue ? value : CanonicalValues.canonicalize(value);
    }

    private static Collection<?> getItems(Object value) {
        DeclinedException.declineUnless(!(value instanceof Map), "unfold() of a map yields entries");
        return switch (value) {
            case Collection<?> items -> items;
            case VertexValue _, EdgeValue _ -> List.of(value);
            default -> List.of(Results.requireScalar(value));
        };
    }
}
