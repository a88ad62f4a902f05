package io.stratagraph.protocol.load;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one property of vertices in one transaction. Unlike a {@link LoadBatch}, it skips a vertex that has been dropped. It is
 * safe to send again after any failure.
 */
public record PropertyBatch(String key, List<Assignment> assignments) {
    /** The name of the admin operation that takes a batch and returns an empty body. */
    public static final String OPERATION = "load/property";

    public static final Codec<PropertyBatch> CODEC =
            Codecs.forType(PropertyBatch.class).withFormatVersion("body", 1);

    /** A null {@code value} removes the property. */
    public record Assignment(ElementId vertex, @Nullable Object value) {}
}
