package io.stratagraph.protocol.index;

/** The response to a {@link SearchRequest}. */
public sealed interface SearchResponse permits SearchPage, SearchResponse.SnapshotExpired {

    /** The replica will never serve this index at this snapshot: it is too old, or the index has been dropped. */
    record SnapshotExpired(String reason) implements SearchResponse {}
}
