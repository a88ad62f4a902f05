package io.stratagraph.query.plan.value;

import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Graph;

/**
 * An element as the value of a traverser. It has TinkerPop's interface so that predicates and comparators treat it as
 * an element. Those use only its id; the executor reads and writes everything else in batches.
 */
public abstract sealed class ElementValue implements Element permits VertexValue, EdgeValue {
    @Override
    public String label() {
        throw createAccessError();
    }

    @Override
    public Graph graph() {
        throw createAccessError();
    }

    @Override
    public void remove() {
        throw createAccessError();
    }

    static UnsupportedOperationException createAccessError() {
        return new UnsupportedOperationException("An ElementValue exposes only its id through TinkerPop's interface");
    }
}
