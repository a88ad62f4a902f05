package io.stratagraph.bench.client;

import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;

/** A traversal, divided into its constant shape and the arguments that change from request to request. */
public record Query(Shape shape, List<Object> arguments) {
    /** Builds a traversal. It must pass the arguments to steps without looking at them, and is cached by identity. */
    public interface Shape {
        Traversal<?, ?> buildTraversal(GraphTraversalSource g, List<Object> arguments);
    }

    public Query(Shape shape, Object... arguments) {
        this(shape, List.of(arguments));
    }

    public Traversal<?, ?> buildTraversal(GraphTraversalSource g) {
        return shape.buildTraversal(g, arguments);
    }
}
