package io.stratagraph.storage.partition.leader;

import io.stratagraph.protocol.index.HistoryMethods;
import io.stratagraph.protocol.index.HistoryMethods.Mark;
import io.stratagraph.protocol.index.HistoryMethods.MarkResponse;
import io.stratagraph.protocol.index.PullResponse;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.LogHistory;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's side of {@link HistoryMethods}. An index replica that is ahead of this leader proves a loss, unless the leader is deposed.
 * A deposed leader commits nothing, so the leader proposes an entry, and acts once that is applied.
 */
public final class HistoryService {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryService.class);

    /** A replica was at {@code position}, beyond the intent log, while the Raft log ended at {@code lastIndex}. */
    private record Suspicion(long position, long lastIndex) {}

    private final LeaderTerm term;
    private final RaftGroup group;

    /** By replica name. Used only before feature version 5. */
    private final Map<String, Suspicion> suspicions = new HashMap<>();

    private boolean isLossProposed;

    HistoryService(LeaderTerm term, RaftGroup group) {
        this.term = term;
        this.group = group;
    }

    public HistoryMethods.LogEnd getLogEnd() {
        return new HistoryMethods.LogEnd(
                term.state.getIntentLog().getEnd(),
                term.state.getEpochState().getServedEpoch(),
                term.state.getHistory().hasReportedLoss(),
                null);
    }

    /** The loss of a mark from an earlier epoch was decided when that epoch ended, so it only makes the replica rebuild. */
    public MarkResponse checkMark(HistoryMethods.MarkRequest request) {
        LogHistory history = term.state.getHistory();
        Mark mark = request.mark();
        long logEnd = term.state.getIntentLog().getEnd();
        long endOfTerm = history.findEndOfTerm(mark.term(), logEnd);
        boolean isContained = mark.term() <= history.getTerm() && mark.logEnd() <= endOfTerm;
        if (history.getTerm() == 0) {
            return MarkResponse.UNAVAILABLE;
        }
        if (!isContained && mark.epoch() == request.epoch()) {
            proposeLoss(endOfTerm);
            return MarkResponse.UNAVAILABLE;
        }
        return new MarkResponse(new Mark(request.epoch(), history.getTerm(), logEnd), isContained);
    }

    /** Returns the response to a pull whose {@code position}, of the current epoch, is beyond the end of the log. */
    PullResponse.Partition refusePosition(String replicaName, long position) {
        long logEnd = term.state.getIntentLog().getEnd();
        if (term.state.getFeatureVersion().hasLogHistory()) {
            proposeLoss(logEnd);
        } else {
            suspicions.put(
                    replicaName, new Suspicion(position, group.getStatus().lastIndex()));
            term.batcher.append(
                    new Command.TrimIntents(term.state.getIntentLog().getTrimmedPosition()));
        }
        return new PullResponse.Unavailable(null);
    }

    /** Returns the response to a replica whose position was once refused, even if the log has passed it since, or else null. */
    PullResponse.@Nullable Partition findVerdict(String replicaName, long position) {
        Suspicion suspicion = suspicions.get(replicaName);
        if (suspicion == null) {
            return null;
        }
        if (term.state.getAppliedIndex() <= suspicion.lastIndex()) {
            return new PullResponse.Unavailable(null);
        }
        if (position < suspicion.position()) {
            suspicions.remove(replicaName);
            return null;
        }
        LOG.warn(
                "Partition={} has lost writes: index replica={} had applied position={}, and rebuilds. Run `graph repair`",
                term.state.getPartition(),
                replicaName,
                suspicion.position());
        // The replica continues below the refused position, which shows that it has received this response.
        return new PullResponse.Trimmed(Math.min(term.state.getIntentLog().getEnd(), suspicion.position() - 1));
    }

    private void proposeLoss(long intentPosition) {
        if (!isLossProposed) {
            isLossProposed = true;
            term.batcher.append(new Command.ReportLoss(intentPosition));
        }
    }

    void onLossApplied() {
        isLossProposed = false;
        LOG.warn(
                "Partition={} has lost writes that an index replica has seen, and stops serving",
                term.state.getPartition());
    }
}
