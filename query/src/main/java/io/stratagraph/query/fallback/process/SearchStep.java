package io.stratagraph.query.fallback.process;

import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.fallback.structure.ElementSearch;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import io.stratagraph.query.plan.PlanPrinter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ValueTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GraphStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;
import org.jspecify.annotations.Nullable;

/**
 * {@code V()} or {@code E()} that knows the {@code has()}, {@code order()} and {@code limit()} steps after it.
 *
 * <p>Those steps stay in the traversal and decide the result. This step only avoids reading elements that they would
 * discard, so it may emit more than they pass, and never less.
 */
final class SearchStep<S, E extends Element> extends GraphStep<S, E> {
    private final TransactionGraph graph;
    private final List<HasContainer> containers;
    private final Conditions conditions;
    private final List<Disjunction> disjunctions;
    private final @Nullable PropertyOrder order;
    private final int limit;

    SearchStep(GraphStep<S, E> original, TransactionGraph graph, boolean isMutating) {
        super(original.getTraversal(), original.getReturnClass(), original.isStartStep());
        this.ids = original.getIds();
        this.graph = graph;
        Selection selection = new Selection(original.getNextStep(), isMutating);
        if (original.isStartStep()) {
            selection.addMatchConditions();
        }
        this.containers = selection.containers;
        this.conditions = Conditions.translate(containers);
        this.disjunctions = selection.findDisjunctions();
        PropertyOrder sortOrder = returnsVertex() ? findIndexOrder(selection.getOnlySort(), conditions) : null;
        this.limit = sortOrder != null || selection.isExact()
                ? StepPatterns.getLimit(selection.getNextStep())
                : StepPatterns.NO_LIMIT;
        // The sort step stays, so an index's order pays only if it ends the search early.
        this.order = limit == StepPatterns.NO_LIMIT ? null : sortOrder;
        setIteratorSupplier(this::findElements);
    }

    /**
     * Returns the order of {@code step} if an index may supply it. With a filter on the key, an index lists a vertex at a
     * value that passes, while {@code by(values(key))} sorts it by its first value, which may come earlier.
     */
    private static @Nullable PropertyOrder findIndexOrder(@Nullable Step<?, ?> step, Conditions conditions) {
        PropertyOrder order = StepPatterns.getOrder(step);
        boolean mayListLate = order != null
                && step instanceof OrderGlobalStep<?, ?> sort
                && !(sort.getLocalChildren().getFirst() instanceof ValueTraversal)
                && conditions.filters().stream().anyMatch(filter -> filter.key().equals(order.key()));
        return mayListLate ? null : order;
    }

    @SuppressWarnings("unchecked")
    private Iterator<E> findElements() {
        ElementSearch search = graph.getSearch();
        if (ids == null) {
            return Collections.emptyIterator();
        }
        if (hasIds()) {
            List<Object> clientIds = getClientIds();
            return (Iterator<E>) (returnsVertex() ? search.getVertices(clientIds) : search.getEdges(clientIds));
        }
        if (returnsEdge()) {
            return (Iterator<E>) search.findEdges(conditions.toQuery());
        }
        ElementSearch.Hits hits = search.findVertices(conditions.toQuery(), disjunctions, order, limit);
        Iterator<E> vertices = (Iterator<E>) hits.vertices();
        boolean stopsAtLimit = limit != StepPatterns.NO_LIMIT && (order == null || hits.ordered());
        // Stopping here keeps the range step from reading a page past its end.
        return stopsAtLimit
                ? limitIterator(IteratorUtils.filter(vertices, vertex -> HasContainer.testAll(vertex, containers)))
                : vertices;
    }

    private Iterator<E> limitIterator(Iterator<E> source) {
        return new Iterator<>() {
            private int remainingCount = limit;

            @Override
            public boolean hasNext() {
                return remainingCount > 0 && source.hasNext();
            }

            @Override
            public E next() {
                E element = source.next();
                // An index may list a vertex with several values before its position in the sort.
                if (order == null || IteratorUtils.count(element.properties(order.key())) == 1) {
                    remainingCount--;
                }
                return element;
            }
        };
    }

    /** Adds the vertex ids or the search that this step will look up. */
    void announceLookups(List<@Nullable Object> vertexIds, List<VertexQuery> searches) {
        if (returnsEdge() || ids == null) {
            return;
        }
        if (hasIds()) {
            vertexIds.addAll(getClientIds());
        } else {
            searches.add(conditions.toQuery());
        }
    }

    private List<Object> getClientIds() {
        return ids.length > 0 ? Arrays.asList(ids) : conditions.getDistinctIds();
    }

    private boolean hasIds() {
        return ids == null || ids.length > 0 || conditions.ids() != null;
    }

    @Override
    public String toString() {
        String access = hasIds()
                ? "by id"
                : returnsEdge()
                        ? graph.getSearch().describeEdgeSearch(conditions.toQuery())
                        : graph.getSearch().describeSearch(conditions.toQuery(), disjunctions, order);
        return StringFactory.stepString(
                this,
                returnsVertex() ? "vertex" : "edge",
                access,
                hasIds() ? "" : PlanPrinter.describePushdown(conditions.labels(), conditions.filters(), order, limit));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SearchStep<?, ?> step
                && super.equals(step)
                && conditions.equals(step.conditions)
                && disjunctions.equals(step.disjunctions);
    }

    @Override
    public int hashCode() {
        return Objects.hash(super.hashCode(), conditions, order, limit);
    }
}
