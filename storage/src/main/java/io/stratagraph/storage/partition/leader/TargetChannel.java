package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.protocol.split.SplitMethods.ImportResponse;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.partition.state.PartitionContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Numbers the {@link ImportBatch}es of one target, and sends them in order with one call in flight. */
final class TargetChannel {
    /** A batch is one log entry, which the target applies in a millisecond or two. */
    private static final int MAX_BATCH_MUTATION_COUNT = 256;

    private static final int MAX_BATCH_BYTES = 128 << 10;
    private static final int MAX_CALL_BYTES = 1 << 20;
    private static final long BASE_ATTEMPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Allows for a transfer to the leader and on to its followers, each at 50 Mbit/s. */
    private static final long ATTEMPT_NANOS_PER_BYTE = 320;

    private final SlotTable.Entry target;
    private final PartitionContext context;
    private final long snapshotTimestamp;
    private final Deque<ImportBatch> unsent = new ArrayDeque<>();
    private List<ImportBatch.Commit> openCommits = new ArrayList<>();
    private int openMutationCount;
    private int openByteCount;
    private long nextSequence;
    private boolean isCopied;

    /** Added, and in no call yet. */
    private long backlogBytes;

    /** The last call that {@link #continueSending} has begun. */
    private CompletableFuture<?> openCall = CompletableFuture.completedFuture(null);

    TargetChannel(PartitionContext context, SlotTable.Entry target, long snapshotTimestamp) {
        this.context = context;
        this.target = target;
        this.snapshotTimestamp = snapshotTimestamp;
    }

    int getPartition() {
        return target.partition();
    }

    /** Nobody reads the target yet, so a commit may span batches. */
    void addMutation(Version version, Mutation mutation, int byteCount) {
        if (openCommits.isEmpty() || !openCommits.getLast().version().equals(version)) {
            openCommits.add(new ImportBatch.Commit(version, new ArrayList<>()));
        }
        openCommits.getLast().mutations().add(mutation);
        openByteCount += byteCount;
        backlogBytes += byteCount;
        if (++openMutationCount == MAX_BATCH_MUTATION_COUNT || openByteCount >= MAX_BATCH_BYTES) {
            closeBatch();
        }
    }

    void addStep(ImportBatch.Step step) {
        closeBatch();
        unsent.addLast(new ImportBatch(snapshotTimestamp, nextSequence++, step));
    }

    /** Records that the target has applied the whole snapshot. */
    void endCopy() {
        isCopied = true;
    }

    boolean hasUnsentBatches() {
        return openMutationCount > 0 || !unsent.isEmpty();
    }

    /**
     * Begins a call unless one is open, and completes when less than {@code maxBacklogBytes} waits for a later one. With 0, it completes when
     * the target has applied all. Fails like {@link #sendBatches}, also for an earlier call.
     */
    CompletableFuture<?> continueSending(long maxBacklogBytes, long timeoutNanos) {
        if (openCall.isDone()) {
            if (openCall.isCompletedExceptionally() || !hasUnsentBatches()) {
                return openCall;
            }
            openCall = sendCall(WorkClass.BACKGROUND, timeoutNanos);
        }
        return backlogBytes < maxBacklogBytes
                ? CompletableFuture.completedFuture(null)
                : openCall.thenCompose(_ -> continueSending(maxBacklogBytes, timeoutNanos));
    }

    /** Completes when the target has applied all that was added. Fails if it has lost a batch, or does not respond to a call in {@code timeoutNanos}. */
    CompletableFuture<ImportResponse> sendBatches(WorkClass workClass, long timeoutNanos) {
        return sendCall(workClass, timeoutNanos)
                .thenCompose(response -> unsent.isEmpty()
                        ? CompletableFuture.completedFuture(response)
                        : sendBatches(workClass, timeoutNanos));
    }

    private CompletableFuture<ImportResponse> sendCall(WorkClass workClass, long timeoutNanos) {
        closeBatch();
        List<ImportBatch> batches = new ArrayList<>();
        long byteCount = 0;
        while (!unsent.isEmpty() && byteCount < MAX_CALL_BYTES) {
            batches.add(unsent.removeFirst());
            byteCount += batches.getLast().step() instanceof ImportBatch.Records records ? records.byteCount() : 0;
        }
        long expectedSequence = nextSequence - unsent.size();
        long transferNanos = byteCount * ATTEMPT_NANOS_PER_BYTE;
        backlogBytes -= byteCount;
        return context.view()
                .getRouter()
                .callLeader(
                        target.partition(),
                        SplitMethods.IMPORT.withWorkClass(workClass),
                        new SplitMethods.ImportRequest(target.partition(), snapshotTimestamp, isCopied, batches),
                        context.loop().getNanos() + timeoutNanos + transferNanos,
                        BASE_ATTEMPT_TIMEOUT_NANOS + transferNanos,
                        ImportResponse::redirect)
                .thenApply(response -> {
                    // A deposed leader responds to a call without batches from its older state.
                    if (response.nextSequence() != expectedSequence && !batches.isEmpty()) {
                        throw StratagraphException.retryable("partition=%d has nextSequence=%d instead of %d"
                                .formatted(target.partition(), response.nextSequence(), expectedSequence));
                    }
                    return response;
                });
    }

    private void closeBatch() {
        if (openMutationCount > 0) {
            unsent.addLast(new ImportBatch(
                    snapshotTimestamp, nextSequence++, new ImportBatch.Records(openCommits, openByteCount)));
            openCommits = new ArrayList<>();
            openMutationCount = 0;
            openByteCount = 0;
        }
    }
}
