package io.stratagraph.storage.partition;

import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.KeyFormat;
import io.stratagraph.model.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/** Schemas whose composite indexes all repeat the same two properties. */
public final class CompositeSchemas {
    private CompositeSchemas() {}

    /** Returns {@code indexCount} indexes on all vertices, and as many on all edges. */
    public static Schema createSchema(int indexCount, String longProperty, String stringProperty) {
        List<IndexDefinition> indexes = new ArrayList<>();
        for (int id = 0; id < 2 * indexCount; id++) {
            indexes.add(new IndexDefinition(
                    id,
                    new IndexScope(
                            id < indexCount ? ElementType.VERTEX : ElementType.EDGE,
                            IndexDefinition.ANY_LABEL,
                            List.of(longProperty, stringProperty, "key" + id)),
                    List.of(IndexType.LONG, IndexType.STRING, IndexType.LONG),
                    false,
                    KeyFormat.CANONICAL,
                    0));
        }
        return new Schema(1, indexes.size(), indexes, List.of());
    }
}
