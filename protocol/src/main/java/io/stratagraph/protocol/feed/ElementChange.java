package io.stratagraph.protocol.feed;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.PropertyValue;
import java.util.List;
import java.util.Map;

/** The net effect of a transaction on one element. A deletion has no properties. */
public sealed interface ElementChange {
    /** What happened to the element. */
    enum Operation {
        CREATE,
        UPDATE,
        DELETE
    }

    Operation operation();

    String label();

    List<String> removedKeys();

    /** {@code properties} has all values of each key that was written. */
    record Vertex(
            Operation operation,
            ElementId id,
            String label,
            Map<String, List<PropertyValue>> properties,
            List<String> removedKeys)
            implements ElementChange {}

    /** {@code properties} has those that are new or have another value. */
    record Edge(Operation operation, EdgeKey key, Map<String, Object> properties, List<String> removedKeys)
            implements ElementChange {
        @Override
        public String label() {
            return key.label();
        }
    }
}
