package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.cluster.RecoveryMethods.Report;
import io.stratagraph.protocol.cluster.RecoveryMethods.Status;
import io.stratagraph.protocol.cluster.RecoveryMethods.Step;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.EpochState;
import io.stratagraph.storage.partition.state.PartitionState;
import org.jspecify.annotations.Nullable;

/** A leader's side of {@link RecoveryMethods}. */
public final class RecoveryService {
    private final LeaderTerm term;
    private boolean isRequesting;

    RecoveryService(LeaderTerm term) {
        this.term = term;
    }

    public Report advanceRecovery(@Nullable Step step) {
        PartitionState state = term.state;
        boolean hasPendingTransactions = !term.locks.getAll().isEmpty();
        // The end of a repair resets the commit digests, which must not count any of its transactions afterwards.
        if (step != null
                && state.getEpochState().acceptsStep(step)
                && !(step.status() == Status.SERVING && hasPendingTransactions)) {
            term.batcher.append(new Command.AdvanceRecovery(step));
        }
        EpochState.Stored stored = state.getEpochState().toStored();
        return new Report(
                stored.epoch(),
                stored.status(),
                hasPendingTransactions,
                stored.needsRepair(),
                Math.max(state.getHighestTimestamp(), term.clock.getHighestTimestamp()),
                state.getHighestCommitTimestamp(),
                state.getSchema(),
                term.getVoters(),
                stored.commitDigests());
    }

    /** Asks the metadata leader for a new epoch if the partition waits for one. Called at least once a second. */
    void requestRecoveryIfRestarted() {
        if (!isRequesting
                && !term.context.view().getMap().slots().hasState(term.state.getPartition(), SlotTable.State.INCOMING)
                && term.state.getEpochState().getStatus() == Status.RESTARTED) {
            isRequesting = true;
            term.context
                    .view()
                    .callMetadataLeader(RecoveryMethods.REQUEST_RECOVERY, term.state.getPartition())
                    .whenComplete((_, _) -> isRequesting = false);
        }
    }
}
