package io.stratagraph.storage.partition.leader;

import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.split.SplitMethods.ImportRequest;
import io.stratagraph.protocol.split.SplitMethods.ImportResponse;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.SplitStep;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Logs the batches that the leader of a target receives from its source. */
public final class ImportService {
    private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Call(ImportRequest request, CompletableFuture<ImportResponse> response) {}

    private final LeaderTerm term;
    private final RaftGroup group;

    /** The calls whose last batch is not applied yet, in log order. */
    private final Deque<Call> openCalls = new ArrayDeque<>();

    /** The applied index at the first call that follows the copy; 0 until then. */
    private long copyEndIndex;

    ImportService(LeaderTerm term, RaftGroup group) {
        this.term = term;
        this.group = group;
    }

    public CompletableFuture<ImportResponse> importBatches(ImportRequest request) {
        // The copy yields to the compactions that the writes of clients need, but a frozen source waits for its last
        // batches.
        boolean yields = term.context.store().isOverloaded()
                && request.batches().stream().noneMatch(batch -> batch.step() instanceof ImportBatch.Activate);
        return yields
                ? term.context.loop().delay(OVERLOAD_DELAY_NANOS).thenCompose(_ -> logBatches(request))
                : logBatches(request);
    }

    private CompletableFuture<ImportResponse> logBatches(ImportRequest request) {
        if (term.isEnded()) {
            return CompletableFuture.completedFuture(ImportResponse.ofRedirect(term.getLeaderHint()));
        }
        if (request.batches().isEmpty()) {
            return CompletableFuture.completedFuture(createResponse(request));
        }
        // A repeated call shares the entries of the first.
        for (Call open : openCalls) {
            if (open.request.batches().getLast().sequence()
                    == request.batches().getLast().sequence()) {
                return open.response.copy();
            }
        }
        request.batches().forEach(batch -> term.batcher.append(new Command.Split(new SplitStep.Import(batch))));
        Call call = new Call(request, new CompletableFuture<>());
        openCalls.addLast(call);
        return call.response.copy();
    }

    void onBatchApplied(ImportBatch batch) {
        if (batch.step() instanceof ImportBatch.Activate) {
            term.clock.inheritLease(term.state.getLeaseTimestamp());
        }
        Call call = openCalls.getFirst();
        if (call.request.batches().getLast().sequence() == batch.sequence()) {
            openCalls.removeFirst();
            call.response.complete(createResponse(call.request));
        }
    }

    void close() {
        List.copyOf(openCalls).forEach(call -> call.response.complete(ImportResponse.ofRedirect(term.getLeaderHint())));
    }

    private ImportResponse createResponse(ImportRequest request) {
        GraphStore graph = term.state.getGraph();
        if (request.isCopied() && copyEndIndex == 0) {
            copyEndIndex = term.state.getAppliedIndex();
            graph.preloadCache();
        }
        return new ImportResponse(
                term.state.getSplit().getNextSequence(request.snapshotTimestamp()),
                group.getStatus().followers().stream()
                        .allMatch(follower -> follower.isCaughtUp() && follower.matchIndex() >= copyEndIndex),
                !graph.isPreloading(),
                null);
    }
}
