package io.stratagraph.index;

/** The state of a posting in a layer above the state store. */
enum PostingChange {
    /** Live, and absent from all lower layers: retiring it removes the change, and the store never sees either. */
    ADDED,
    /** Live, and possibly present in a lower layer. */
    LIVE,
    RETIRED
}
