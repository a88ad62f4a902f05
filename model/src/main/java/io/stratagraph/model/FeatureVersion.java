package io.stratagraph.model;

/**
 * A set of stored formats and rules for applying log entries. The cluster map holds the active version, which never
 * decreases, and each partition adopts it at a log entry. An entry therefore has one meaning on every replica and in every
 * release. The ordinal is stored, so constants are only appended.
 */
public enum FeatureVersion {
    /** Release 0.1.0. */
    INITIAL,
    /** Release 0.2.0: values that Gremlin defines as equal have one index key, one claim and one position in an order. */
    VALUE_EQUALITY,
    /** Release 0.3.0: the messages of wire version 4, with which a commit validates the searches of its transaction. */
    SEARCH_VALIDATION,
    /** Release 0.4.0: the messages of wire version 5. Code tests for each of its features with the predicate that names it. */
    ONLINE_GROWTH,
    /** Release 0.5.0: the messages of wire version 6. Code tests for each of its features with the predicate that names it. */
    EXACT_RECOVERY;

    /** The highest version that this release supports. */
    public static final FeatureVersion LATEST = EXACT_RECOVERY;

    /** The lowest version under which this release serves. Its metadata leader raises an earlier one first. */
    public static final FeatureVersion OLDEST_SERVED = SEARCH_VALIDATION;

    /** The numbers of the versions whose data this release opens. Nodes exchange numbers, which an older release can decode. */
    public static final VersionRange SUPPORTED = new VersionRange(INITIAL.getNumber(), LATEST.getNumber());

    public static FeatureVersion fromNumber(int number) {
        return values()[number - 1];
    }

    /** Returns the number that operators see, which starts at 1. */
    public int getNumber() {
        return ordinal() + 1;
    }

    /** Returns whether the formats and rules of {@code other} are active under this version. */
    public boolean includes(FeatureVersion other) {
        return compareTo(other) >= 0;
    }

    /** Returns whether partition ids may have gaps, and the set of partitions may change. */
    public boolean hasSparsePartitions() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether no metadata replica is active by its restart record alone. */
    public boolean hasDeferredResume() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether two replicas may deactivate an absent third, and then elect a leader without it. */
    public boolean hasDeactivation() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether front servers may follow the change streams of partitions. */
    public boolean hasChangeStream() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether the schema may turn on the change feed. */
    public boolean hasChangeFeed() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether a commit may repeat its searches at the commit timestamp, instead of preparing in every partition. */
    public boolean hasSearchRefresh() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether a prepare may check the existence of vertices that its transaction has not read. */
    public boolean hasAssumedVertices() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether the schema may have indexes on several properties, and on edges. */
    public boolean hasCompositeAndEdgeIndexes() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether every storage node can count the edges of a snapshot from its stored counts. */
    public boolean hasEdgeCounts() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether the metadata partition records the time and the schema of each timestamp while the change feed is on. */
    public boolean hasCommitHistory() {
        return includes(EXACT_RECOVERY);
    }

    /** Returns whether a share in the change feed counts the shares of its transaction, and a recovery may read the feed logs. */
    public boolean hasShareCounts() {
        return includes(EXACT_RECOVERY);
    }

    /** Returns whether an audit may compare the counts per label of every replica with its elements, and have them derived again. */
    public boolean hasLabelAudit() {
        return includes(EXACT_RECOVERY);
    }

    /** Returns whether a partition may be split. */
    public boolean hasSplits() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether reads may take a stable timestamp, because every write waits for that to include it. */
    public boolean hasStableTimestamps() {
        return includes(ONLINE_GROWTH);
    }

    /** Returns whether every node issues leases for destructive requests, so that none is sent without one. */
    public boolean hasRequestLeases() {
        return includes(EXACT_RECOVERY);
    }

    /** Returns whether a partition records where each term begins in its intent log, and stops serving when it finds a loss. */
    public boolean hasLogHistory() {
        return includes(EXACT_RECOVERY);
    }
}
