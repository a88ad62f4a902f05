package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Identifies an edge and locates both of its halves.
 *
 * @param localId distinguishes parallel edges: the id that the client supplied, or a generated integer
 * @param supplied whether {@code localId} is the id that clients see, and is held by a claim; otherwise clients see a
 *     string that encodes this whole key
 */
public record EdgeKey(ElementId outVertex, String label, ElementId inVertex, ElementId localId, boolean supplied) {
    public static final Codec<EdgeKey> CODEC = Codec.of(
            (writer, key) -> {
                key.outVertex.writeTo(writer);
                writer.writeString(key.label);
                key.inVertex.writeTo(writer);
                key.localId.writeTo(writer);
                writer.writeBoolean(key.supplied);
            },
            reader -> new EdgeKey(
                    ElementId.readFrom(reader),
                    reader.readName(),
                    ElementId.readFrom(reader),
                    ElementId.readFrom(reader),
                    reader.readBoolean()));

    private static final String GENERATED_ID_PREFIX = "e~";

    /** Returns the vertex that stores the half of {@code direction}. */
    public ElementId getVertex(Direction direction) {
        return direction == Direction.OUT ? outVertex : inVertex;
    }

    /** Returns the id that clients see. */
    public Object toClientId() {
        return supplied
                ? localId.toValue()
                : GENERATED_ID_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.toBytes(this));
    }

    /** Returns the key that a generated id encodes, or null when {@code clientId} is not a generated id. */
    public static @Nullable EdgeKey tryParseGeneratedId(Object clientId) {
        if (!(clientId instanceof String text) || !text.startsWith(GENERATED_ID_PREFIX)) {
            return null;
        }
        try {
            EdgeKey key = CODEC.fromBytes(Base64.getUrlDecoder().decode(text.substring(GENERATED_ID_PREFIX.length())));
            return !key.supplied && key.toClientId().equals(text) ? key : null;
        } catch (IllegalArgumentException | MalformedDataException e) {
            return null;
        }
    }
}
