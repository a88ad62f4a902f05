package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.StoredEntry;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where the next page of an {@link AdjacencyScan} starts. Front servers treat the encoded form as opaque.
 *
 * @param epoch see {@link EdgeLayouts}
 * @param returnedCount the edges in all earlier pages
 * @param scannedKey the last examined key of the current pass, or an empty array at its start
 * @param lastReturned for an ordered query, an edge up to which the earlier pages have returned all matches, if any
 * @param candidates for an ordered query, the best edges of the current pass so far
 */
record AdjacencyCursor(
        long epoch,
        int returnedCount,
        byte[] scannedKey,
        List<StoredEntry> lastReturned,
        List<StoredEntry> candidates) {
    static final Codec<AdjacencyCursor> CODEC = Codecs.forType(AdjacencyCursor.class);
    static final AdjacencyCursor START = new AdjacencyCursor(0, 0, new byte[0], List.of(), List.of());

    /** Returns false if a stored key is of another vertex, or of another partition, whose name tokens differ. */
    boolean belongsTo(byte[] unitKey) {
        return (scannedKey.length == 0 || KeyLayout.startsWith(scannedKey, unitKey))
                && Stream.concat(lastReturned.stream(), candidates.stream())
                        .allMatch(entry -> KeyLayout.startsWith(entry.key(), unitKey));
    }
}
