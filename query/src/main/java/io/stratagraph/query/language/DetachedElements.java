package io.stratagraph.query.language;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.List;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedEdge;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedProperty;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedVertex;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedVertexProperty;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceEdge;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceVertex;

/** Converts stored records into the elements that a response carries. */
public final class DetachedElements {
    private DetachedElements() {}

    /** Converts {@code record}; without {@code withProperties} the result has only its id and label. */
    public static Vertex toVertex(VertexRecord record, boolean withProperties) {
        if (!withProperties) {
            return new ReferenceVertex(record.id().toValue(), record.label());
        }
        DetachedVertex.Builder vertex = newVertexBuilder(record.id(), record.label());
        record.properties().forEach((key, values) -> addProperties(vertex, record.id(), key, values));
        return vertex.create();
    }

    private static void addProperties(
            DetachedVertex.Builder vertex, ElementId id, String key, List<PropertyValue> values) {
        List<Object> propertyIds = VertexPropertyIds.listIds(id, key, values);
        for (int index = 0; index < values.size(); index++) {
            PropertyValue value = values.get(index);
            DetachedVertexProperty.Builder property = DetachedVertexProperty.build()
                    .setId(propertyIds.get(index))
                    .setLabel(key)
                    .setValue(value.value());
            value.metaProperties().forEach((name, meta) -> property.addProperty(new DetachedProperty<>(name, meta)));
            vertex.addProperty(property.create());
        }
    }

    /** Converts {@code record}, whose endpoints have the given labels. */
    public static Edge toEdge(EdgeRecord record, String outLabel, String inLabel, boolean withProperties) {
        EdgeKey key = record.key();
        if (!withProperties) {
            return new ReferenceEdge(
                    key.toClientId(),
                    key.label(),
                    new ReferenceVertex(key.inVertex().toValue(), inLabel),
                    new ReferenceVertex(key.outVertex().toValue(), outLabel));
        }
        DetachedEdge.Builder edge = DetachedEdge.build()
                .setId(key.toClientId())
                .setLabel(key.label())
                .setOutV(newVertexBuilder(key.outVertex(), outLabel).create())
                .setInV(newVertexBuilder(key.inVertex(), inLabel).create());
        record.properties().forEach((name, value) -> edge.addProperty(new DetachedProperty<>(name, value)));
        return edge.create();
    }

    private static DetachedVertex.Builder newVertexBuilder(ElementId id, String label) {
        return DetachedVertex.build().setId(id.toValue()).setLabel(label);
    }
}
