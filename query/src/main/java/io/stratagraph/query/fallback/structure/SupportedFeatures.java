package io.stratagraph.query.fallback.structure;

import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;

/** The features that TinkerPop's steps ask about, where they differ from the default. */
final class SupportedFeatures implements Graph.Features {
    static final SupportedFeatures INSTANCE = new SupportedFeatures();

    private static final VertexFeatures VERTEX = new VertexFeatures() {
        @Override
        public VertexProperty.Cardinality getCardinality(String key) {
            return VertexProperty.Cardinality.single;
        }

        @Override
        public boolean supportsNullPropertyValues() {
            return false;
        }
    };

    private static final EdgeFeatures EDGE = new EdgeFeatures() {
        @Override
        public boolean supportsNullPropertyValues() {
            return false;
        }
    };

    @Override
    public VertexFeatures vertex() {
        return VERTEX;
    }

    @Override
    public EdgeFeatures edge() {
        return EDGE;
    }
}
