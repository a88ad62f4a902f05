package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexValue;
import io.stratagraph.transaction.read.Page;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.jspecify.annotations.Nullable;

/**
 * The vertices of {@code has(id, gt(n))} in the order of their ids. Storage has no such order, but only an integer compares with an
 * integer bound, so this reads the next integers as long as enough of them are matches. A scan finds the others.
 */
final class ConsecutiveIdSource implements OrderedSource {
    private static final int MAX_INITIAL_MISS_COUNT = 1024;
    private static final int MAX_MISS_COUNT_PER_HIT = 64;

    /** Beyond this, ids could overflow. */
    private static final long MAX_BOUND = 1L << 62;

    private final Scope scope;
    private final SearchStep search;
    private final int step;
    /** No later id is a match. */
    private final long lastId;

    private long nextId;
    private long readCount;
    private long hitCount;
    private @Nullable Page<Object> scan;

    private ConsecutiveIdSource(Scope scope, SearchStep search, long firstId, long lastId, boolean descending) {
        this.lastId = lastId;
        this.scope = scope;
        this.search = search;
        this.nextId = firstId;
        this.step = descending ? -1 : 1;
    }

    /** Returns null unless {@code idTests} have an integer bound at the start of the order. */
    static @Nullable OrderedSource tryCreate(
            Scope scope, SearchStep search, List<P<Object>> idTests, boolean descending) {
        Long firstId = findFirstId(idTests, descending);
        long lastId = Objects.requireNonNullElse(
                findFirstId(idTests, !descending), descending ? Long.MIN_VALUE : Long.MAX_VALUE);
        return firstId == null ? null : new ConsecutiveIdSource(scope, search, firstId, lastId, descending);
    }

    /** Returns an id before which, in the given direction, none passes all {@code idTests}, or null without one. */
    private static @Nullable Long findFirstId(List<P<Object>> idTests, boolean descending) {
        Operator strict = descending ? Operator.LT : Operator.GT;
        for (P<Object> test : idTests) {
            PropertyFilter filter = PropertyFilters.tryTranslate("", test);
            for (ValuePredicate predicate : filter == null ? List.<ValuePredicate>of() : filter.predicates()) {
                if ((predicate.operator() == strict
                                || predicate.operator() == (descending ? Operator.LTE : Operator.GTE))
                        && predicate.operand() instanceof Number bound
                        && GremlinValues.isIntegral(bound)
                        && bound.longValue() < MAX_BOUND
                        && bound.longValue() > -MAX_BOUND) {
                    return bound.longValue() + (predicate.operator() != strict ? 0 : descending ? -1 : 1);
                }
            }
        }
        return null;
    }

    @Override
    public boolean ordersTies() {
        return true;
    }

    @Override
    public CompletableFuture<Chunk> readChunk(int count) {
        if (readCount > MAX_INITIAL_MISS_COUNT + MAX_MISS_COUNT_PER_HIT * hitCount) {
            return (scan == null ? search.findVertices(PlanNode.UNBOUNDED) : scan.readNext()).thenApply(page -> {
                scan = page;
                return new Chunk(
                        page.items().stream()
                                .filter(vertex -> Long.compare(
                                                ((VertexValue) vertex).getId().getLong(), nextId)
                                        != -step)
                                .toList(),
                        Values.ABSENT,
                        false,
                        !page.hasNext());
            });
        }
        int idCount = Math.clamp(count * (readCount + 1) / (hitCount + 1), 1, MAX_INITIAL_MISS_COUNT);
        List<ElementId> ids = LongStream.iterate(nextId, id -> id + step)
                .limit(idCount)
                .mapToObj(ElementId::of)
                .toList();
        nextId += (long) step * idCount;
        readCount += idCount;
        return scope.context
                .transaction
                .getReader()
                .readVertices(ids, search.getQuery())
                .thenApply(records -> {
                    scope.context.graph.getRecordCache().startRead();
                    List<Object> vertices = search.convertRecords(
                            records.stream().filter(Objects::nonNull).toList());
                    hitCount += vertices.size();
                    return new Chunk(vertices, ids.getLast().toValue(), true, Long.compare(nextId, lastId) == step);
                });
    }
}
