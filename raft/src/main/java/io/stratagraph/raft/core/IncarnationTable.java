package io.stratagraph.raft.core;

import io.stratagraph.raft.ListedIncarnation;
import java.util.Map;
import java.util.TreeMap;

/**
 * Summarizes the {@link LogEntry.Activation}s in a prefix of a log, by node name. Former members stay in it, because
 * their processes may still run when they are added again.
 */
public record IncarnationTable(Map<String, ListedIncarnation> listings) {
    public static final IncarnationTable EMPTY = new IncarnationTable(Map.of());

    public ListedIncarnation getListing(String nodeName) {
        return listings.getOrDefault(nodeName, ListedIncarnation.NONE);
    }

    /** Returns the table after the entry at {@code index}, which holds {@code activation}. */
    public IncarnationTable withActivation(long index, LogEntry.Activation activation) {
        Map<String, ListedIncarnation> next = new TreeMap<>(listings);
        activation
                .incarnations()
                .forEach((nodeName, incarnation) -> next.put(
                        nodeName, new ListedIncarnation(incarnation, index, findOtherIndex(nodeName, incarnation))));
        return new IncarnationTable(next);
    }

    /** Returns the last index that lists an incarnation of {@code nodeName} other than {@code incarnation}, or 0. */
    long findOtherIndex(String nodeName, long incarnation) {
        ListedIncarnation listing = getListing(nodeName);
        return listing.incarnation() == incarnation ? listing.otherIndex() : listing.index();
    }
}
