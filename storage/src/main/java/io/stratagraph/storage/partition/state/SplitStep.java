package io.stratagraph.storage.partition.state;

import io.stratagraph.protocol.split.ImportBatch;
import java.util.List;

/** A change of a {@link SplitState}. One that does not fit the phase has no effect. */
public sealed interface SplitStep
        permits SplitStep.Begin,
                SplitStep.Freeze,
                SplitStep.Unfreeze,
                SplitStep.Cancel,
                SplitStep.Retire,
                SplitStep.Import,
                SplitStep.DeleteGraph {
    /** Makes the source log its commits for {@code targets}. */
    record Begin(List<Integer> targets) implements SplitStep {}

    /** Makes the source abort every later prepare and confirmation, and serve no read above {@code leaseTimestamp} or an earlier lease. */
    record Freeze(long leaseTimestamp) implements SplitStep {}

    /** Reverts a {@link Freeze}. Only the leader that began the transfer proposes it, and only before it activates a target. */
    record Unfreeze() implements SplitStep {}

    /** Records that the cluster map has deleted the targets. */
    record Cancel() implements SplitStep {}

    /** Records that the cluster map has switched to the targets. */
    record Retire() implements SplitStep {}

    /** The only step of a target. */
    record Import(ImportBatch batch) implements SplitStep {}

    /** Frees the graph of a retired source, whose logs and outcomes stay. A snapshot that is pinned stays readable. */
    record DeleteGraph() implements SplitStep {}

    /** Returns the records that the step applies to the graph, which may be none. */
    default ImportBatch.Records getRecords() {
        return this instanceof Import(ImportBatch batch) && batch.step() instanceof ImportBatch.Records records
                ? records
                : new ImportBatch.Records(List.of(), 0);
    }
}
