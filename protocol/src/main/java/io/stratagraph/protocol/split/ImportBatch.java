package io.stratagraph.protocol.split;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.feed.FeedEpochEnd;
import java.util.List;

/**
 * One step of the copy of a source partition to a target, and an entry of the target's log. It has an effect only directly after its predecessor.
 *
 * @param snapshotTimestamp that of the copied rows; it identifies the transfer
 * @param sequence 0 for {@link Open}
 */
public record ImportBatch(long snapshotTimestamp, long sequence, Step step) {
    /** What the target does. */
    public sealed interface Step permits Open, Records, Activate {}

    /** Makes an empty partition a target. */
    public record Open(FeatureVersion featureVersion, SlotRange slots, Schema schema) implements Step {}

    /** Copied rows, or commits that followed the snapshot. {@code byteCount} is an estimate. */
    public record Records(List<Commit> commits, int byteCount) implements Step {}

    /**
     * Completes the copy. The target then serves as soon as the cluster map says so.
     *
     * @param leaseTimestamp at least every timestamp at which the source serves a read
     * @param feedStart at least every version in the source's feed log
     */
    public record Activate(
            int source,
            long epoch,
            long leaseTimestamp,
            long highestCommitTimestamp,
            Version feedStart,
            List<FeedEpochEnd> feedEpochEnds)
            implements Step {}

    /** Some or all of one commit's mutations in the target's slots. */
    public record Commit(Version version, List<Mutation> mutations) {}
}
