package io.stratagraph.front.server.driver;

import java.util.Map;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.jspecify.annotations.Nullable;

/** Traverses the nested values of a result. */
final class ResultParts {
    private ResultParts() {}

    /** Passes {@code value} and everything in it, except nulls, to {@code action}. */
    static void forEachPart(@Nullable Object value, Consumer<Object> action) {
        if (value == null) {
            return;
        }
        action.accept(value);
        switch (value) {
            case String _, Number _ -> {}
            case Map<?, ?> map ->
                map.forEach((key, item) -> {
                    forEachPart(key, action);
                    forEachPart(item, action);
                });
            case Map.Entry<?, ?> entry -> {
                forEachPart(entry.getKey(), action);
                forEachPart(entry.getValue(), action);
            }
            case BulkSet<?> items -> forEachPart(items.asBulk().keySet(), action);
            case Iterable<?> items -> items.forEach(item -> forEachPart(item, action));
            case Traverser<?> traverser -> forEachPart(traverser.get(), action);
            case VertexProperty<?> property -> {
                forEachPart(property.value(), action);
                property.properties().forEachRemaining(meta -> forEachPart(meta, action));
            }
            case Element element -> element.properties().forEachRemaining(property -> forEachPart(property, action));
            case Property<?> property -> forEachPart(property.value(), action);
            default -> {}
        }
    }
}
