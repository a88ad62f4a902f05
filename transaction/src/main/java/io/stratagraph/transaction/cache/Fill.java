package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import java.util.List;

/**
 * The read of the base of one entry, which collects its changes meanwhile.
 *
 * @param lists empty for a row
 */
record Fill(OpenEntry entry, ElementId vertex, List<ListShape> lists, Subscription subscription, CacheUpdater updater) {
    /** One list of an entry; {@code label} is a token. */
    record ListShape(Direction direction, int label, ListLength length) {}
}
