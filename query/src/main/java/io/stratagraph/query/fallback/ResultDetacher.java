package io.stratagraph.query.fallback;

import io.stratagraph.model.value.ExactPath;
import io.stratagraph.query.fallback.structure.StoredEdge;
import io.stratagraph.query.fallback.structure.StoredVertex;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import io.stratagraph.query.language.QueryLimits;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.remote.traversal.DefaultRemoteTraverser;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.Tree;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.util.Attachable;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedFactory;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceFactory;
import org.jspecify.annotations.Nullable;

/** Copies a batch of results so that they no longer refer to the transaction. Their vertices are read together. */
final class ResultDetacher {
    /** Deeper than any request can nest, because a loop can build a tree or fold its own output. */
    private static final int MAX_RESULT_DEPTH = 500;

    private final TransactionGraph graph;
    private final boolean withProperties;

    ResultDetacher(TransactionGraph graph, boolean withProperties) {
        this.graph = graph;
        this.withProperties = withProperties;
    }

    List<@Nullable Object> detachAll(List<@Nullable Object> results) {
        List<StoredVertex> vertices = new ArrayList<>();
        collectVertices(results, vertices, 0);
        graph.formPrefetchGroup(vertices);
        List<@Nullable Object> detached = new ArrayList<>(results.size());
        detachItems(results, detached);
        return detached;
    }

    private void collectVertices(@Nullable Object value, List<StoredVertex> vertices, int depth) {
        if (depth > MAX_RESULT_DEPTH) {
            throw QueryLimits.newLimitError("nesting levels in a result", MAX_RESULT_DEPTH);
        }
        graph.getBudget().charge(1);
        if (value instanceof String || value instanceof Number) {
            return;
        }
        Consumer<@Nullable Object> collector = part -> collectVertices(part, vertices, depth + 1);
        switch (value) {
            case StoredVertex vertex -> vertices.add(vertex);
            case StoredEdge edge -> List.of(edge.outVertex(), edge.inVertex()).forEach(collector);
            case Map<?, ?> map ->
                map.forEach((key, member) -> {
                    // A map takes twice the stack of a list when it is copied and encoded.
                    collectVertices(key, vertices, depth + 2);
                    collectVertices(member, vertices, depth + 2);
                });
            case Traverser<?> traverser -> collector.accept(traverser.get());
            case Map.Entry<?, ?> entry ->
                Arrays.asList(entry.getKey(), entry.getValue()).forEach(collector);
            case Path path -> path.objects().forEach(collector);
            case Collection<?> items -> items.forEach(collector);
            case null, default -> {}
        }
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    private @Nullable Object detachValue(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case String _, Number _ -> value;
            case Traverser<?> traverser -> new DefaultRemoteTraverser<>(detachValue(traverser.get()), traverser.bulk());
            case Path path -> detachPath(path);
            case Attachable<?> _ -> value;
            case StoredVertex vertex when withProperties -> vertex.detachWithProperties();
            case Element _, Property<?> _ ->
                withProperties ? DetachedFactory.<Object>detach(value, true) : ReferenceFactory.<Object>detach(value);
            case Map<?, ?> map -> {
                Map copy = map instanceof Tree ? new Tree<>() : LinkedHashMap.newLinkedHashMap(map.size());
                map.forEach((key, member) -> copy.put(detachValue(key), detachValue(member)));
                yield copy;
            }
            case Map.Entry<?, ?> entry ->
                new AbstractMap.SimpleEntry<>(detachValue(entry.getKey()), detachValue(entry.getValue()));
            case BulkSet<?> counted -> {
                BulkSet<Object> copy = new BulkSet<>();
                counted.asBulk().forEach((item, bulk) -> copy.add(detachValue(item), bulk));
                yield copy;
            }
            case Set<?> items -> detachItems(items, new LinkedHashSet<>());
            case Collection<?> items -> detachItems(items, new ArrayList<>(items.size()));
            default -> value;
        };
    }

    private Path detachPath(Path path) {
        Path copy = new ExactPath();
        path.forEach((object, labels) -> copy.extend(detachValue(object), labels));
        return copy;
    }

    private Collection<?> detachItems(Collection<?> items, Collection<@Nullable Object> copy) {
        items.forEach(item -> copy.add(detachValue(item)));
        return copy;
    }
}
