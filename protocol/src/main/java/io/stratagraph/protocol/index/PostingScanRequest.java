package io.stratagraph.protocol.index;

import java.util.List;

/**
 * Asks a partition's leader for one page of the postings that its newest applied vertices imply.
 *
 * <p>The node reads from the state snapshot that it keeps under {@code scanId}, and creates one of its current applied
 * state if it has none. It releases the snapshot on {@link IndexMethods#CLOSE_SCAN} or after {@link
 * #SNAPSHOT_TIMEOUT_SECONDS} without a request. Creating one fails as retryable until the partition has applied {@code
 * schemaVersion} and resolved every transaction that was prepared under an earlier version.
 *
 * @param scanId chosen at random by the caller
 * @param cursor empty for the first page, else from the previous page; valid in any snapshot on any node
 * @param maxVertexCount bounds the vertices that are examined, so a page may be empty without being the last
 */
public record PostingScanRequest(
        int partitionId, long scanId, long schemaVersion, List<Integer> indexIds, byte[] cursor, int maxVertexCount) {
    public static final int SNAPSHOT_TIMEOUT_SECONDS = 300;
}
