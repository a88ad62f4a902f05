package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The value of a claim that reserves something for elements: their encoded keys, one after another. A unique value has
 * several owners only where duplicates were kept, by an upgrade, a restore or a repair.
 */
public record ClaimOwners<T>(Codec<T> ownerCodec) {
    public static final ClaimOwners<ElementId> VERTICES = new ClaimOwners<>(ElementId.CODEC);
    public static final ClaimOwners<EdgeKey> EDGES = new ClaimOwners<>(EdgeKey.CODEC);

    /** Returns a new mutable list, which is empty for the empty array of an absent claim. */
    public List<T> decode(byte[] claimValue) {
        List<T> owners = new ArrayList<>(1);
        for (ByteReader reader = new ByteReader(claimValue); reader.hasRemaining(); ) {
            owners.add(ownerCodec.decode(reader));
        }
        return owners;
    }

    public byte[] encode(Collection<T> owners) {
        ByteWriter writer = new ByteWriter();
        for (T owner : owners) {
            ownerCodec.encode(writer, owner);
        }
        return writer.toByteArray();
    }
}
