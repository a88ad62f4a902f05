package io.stratagraph.transaction.read;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.protocol.cluster.ReplicaMonitor;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadBatchEncoder;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The parts that share one request to a replica, from when the first is added until the last has its result. */
final class ReadCall {
    /** Bounds the time for which a call occupies a storage node's loop. A larger part has a call to itself. */
    static final int FULL_COST = 256;

    /** A cancellation saves little on a short read, while visiting every part of a backlog at each tick would sustain it. */
    private static final long CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    final long createdNanos;
    private final ReadQueue queue;
    private final long epoch;
    private final RequestContext firstContext;

    /** By index in the batch; null once the part has left the call. */
    private final List<@Nullable ReadPart> parts = new ArrayList<>();

    private int openPartCount;
    private int cost;
    private long deadlineNanos;

    /** At most the earliest deadline of an open part. */
    private long nextCheckNanos;

    private byte[] reads = {};
    private @Nullable ReadRequest scan;
    private @Nullable ReplicaMonitor replica;
    private @Nullable CompletableFuture<ReadBatchResponse> lastResponse;
    private long sendNanos;
    private int attemptNumber;
    private boolean isInWindow;

    ReadCall(ReadQueue queue, long epoch, RequestContext firstContext, long nowNanos) {
        this.queue = queue;
        this.epoch = epoch;
        this.firstContext = firstContext;
        this.createdNanos = nowNanos;
        this.nextCheckNanos = nowNanos + CHECK_PERIOD_NANOS;
        this.deadlineNanos = firstContext.getDeadlineNanos();
    }

    /** A background call serves one request, so that its deadline and cancellation reach the storage node exactly. */
    boolean canAdd(ReadPart part, long partEpoch) {
        return partEpoch == epoch
                && cost + part.getCost() <= FULL_COST
                && (!queue.isBackground() || firstContext.equals(part.getContext()));
    }

    void add(ReadPart part, ReadBatchEncoder encoder) {
        if (part instanceof FrontierRead<?>.Part keys) {
            keys.writeTo(encoder);
        } else {
            scan = ((ScanPart) part).getRequest();
        }
        parts.add(part);
        openPartCount++;
        cost += part.getCost();
        checkByDeadline(part);
        deadlineNanos += Math.max(0, part.getContext().getDeadlineNanos() - deadlineNanos);
    }

    /** Takes the encoded parts. No part may be added afterwards. */
    void seal(ReadBatchEncoder encoder) {
        reads = encoder.takeReads();
    }

    int getOpenPartCount() {
        return openPartCount;
    }

    /** Sends the request, once. Its timeout is the latest deadline of its parts. */
    void send(Rpc rpc, ReplicaMonitor target, long nowNanos) {
        replica = target;
        sendNanos = nowNanos;
        attemptNumber = queue.outage.getAttemptNumber();
        isInWindow = true;
        queue.addWindowUsage(cost);
        target.beginCall();
        lastResponse = scan == null
                ? call(rpc, target, StorageMethods.READ_BATCH, new ReadBatch(queue.partition, epoch, reads))
                : call(rpc, target, StorageMethods.READ, scan);
        lastResponse.whenComplete((response, error) -> {
            target.endCall(error);
            finish(target, response, error);
        });
    }

    /** Returns whether a deadline has passed, or the parts have not been checked for cancellation for a while. */
    boolean isCheckDue(long nowNanos) {
        return nowNanos - nextCheckNanos >= 0 || (queue.isBackground() && firstContext.getCancellation() != null);
    }

    /** Removes the parts that are done or for which {@code errorFinder} returns an error, and adds their failures to {@code failures}. */
    void removeEndedParts(
            Function<ReadPart, @Nullable StratagraphException> errorFinder, List<Runnable> failures, long nowNanos) {
        nextCheckNanos = nowNanos + CHECK_PERIOD_NANOS;
        for (int index = 0; index < parts.size(); index++) {
            ReadPart part = parts.get(index);
            if (part == null) {
                continue;
            }
            StratagraphException error = errorFinder.apply(part);
            if (error != null) {
                failures.add(() -> part.fail(error));
            }
            if (error != null || part.getRead().isDone()) {
                removePart(index);
            } else {
                checkByDeadline(part);
            }
        }
    }

    /** Cancels the sent request if no part needs it, or if its replica is unreachable. The open parts are then sent again. */
    void cancelIfObsolete() {
        if (openPartCount == 0 || Objects.requireNonNull(replica).isUnreachable()) {
            Objects.requireNonNull(lastResponse).cancel(false);
        }
    }

    private <Q> CompletableFuture<ReadBatchResponse> call(
            Rpc rpc, ReplicaMonitor target, RpcMethod<Q, ReadBatchResponse> method, Q request) {
        return rpc.callStreaming(
                target.getAddress(),
                queue.isBackground() ? method.withWorkClass(WorkClass.BACKGROUND) : method,
                request,
                deadlineNanos - sendNanos,
                response -> {
                    target.recordResponse();
                    // A short read has now left the replica's queue, while a background read does most of its work
                    // later.
                    if (!queue.isBackground()) {
                        leaveWindow();
                    }
                    acceptResponse(target, response, queue.getNanos());
                });
    }

    private void finish(ReplicaMonitor target, @Nullable ReadBatchResponse response, @Nullable Throwable error) {
        long nowNanos = queue.getNanos();
        queue.removeSentCall(this);
        leaveWindow();
        if (response != null) {
            if (!queue.isBackground() && scan == null) {
                queue.route.reportReadLatency(nowNanos - sendNanos);
            }
            try {
                acceptResponse(target, response, nowNanos);
            } finally {
                removeOpenParts(
                        part -> part.fail(new MalformedDataException("Node=%s sent no result for a read of partition=%d"
                                .formatted(target.getNodeName(), queue.partition))));
            }
        } else if (ReplicaMonitor.isTimeout(Objects.requireNonNull(error))) {
            removeOpenParts(part -> part.fail(queue.createTimeoutError(part)));
        } else if (error instanceof CancellationException || ReplicaMonitor.isLinkFailure(error)) {
            removeOpenParts(part -> queue.resend(part, attemptNumber, nowNanos));
        } else {
            removeOpenParts(part -> part.fail(error));
        }
    }

    private void acceptResponse(ReplicaMonitor target, ReadBatchResponse response, long nowNanos) {
        queue.window.recordQueueDelay(TimeUnit.MICROSECONDS.toNanos(response.queueDelayMicros()), nowNanos);
        ResultSorter results = new ResultSorter();
        // The parts have left the processor's cache since they were sent. In a short loop, their loads overlap.
        response.forEachResult(results);
        if (results.hasServedRead) {
            queue.route.reportRead(target.getNodeName(), response.redirect(), nowNanos);
            queue.recordSuccess();
        }
        if (!results.redirectedParts.isEmpty()) {
            queue.route.reportReadRedirect(target.getNodeName(), results.leaderHint);
            results.redirectedParts.forEach(part -> queue.resend(part, attemptNumber, nowNanos));
        }
        results.lastParts.forEach(ReadPart::continueRead);
    }

    private void checkByDeadline(ReadPart part) {
        nextCheckNanos += Math.min(0, part.getContext().getDeadlineNanos() - nextCheckNanos);
    }

    private void leaveWindow() {
        if (isInWindow) {
            isInWindow = false;
            queue.addWindowUsage(-cost);
        }
    }

    private void removeOpenParts(Consumer<ReadPart> action) {
        for (int index = 0; openPartCount > 0; index++) {
            ReadPart part = removePart(index);
            if (part != null) {
                action.accept(part);
            }
        }
    }

    private @Nullable ReadPart removePart(int index) {
        ReadPart part = parts.set(index, null);
        if (part != null) {
            openPartCount--;
            queue.partCount--;
        }
        return part;
    }

    /** Gives the results of one response to their parts. */
    private final class ResultSorter implements ObjIntConsumer<ReadResult> {
        /** The parts that were the last of their reads. */
        final List<ReadPart> lastParts = new ArrayList<>();

        final List<ReadPart> redirectedParts = new ArrayList<>();

        @Nullable
        String leaderHint;

        boolean hasServedRead;

        @Override
        public void accept(ReadResult result, int readIndex) {
            if (readIndex == ReadBatchResponse.ALL_READS) {
                removeOpenParts(part -> deliverResult(part, result));
                return;
            }
            ReadPart part = removePart(readIndex);
            if (part != null) {
                deliverResult(part, result);
            }
        }

        private void deliverResult(ReadPart part, ReadResult result) {
            if (result instanceof ReadResult.NotLeader notLeader) {
                leaderHint = notLeader.leaderHint();
                redirectedParts.add(part);
            } else if (result instanceof ReadResult.Refused(ErrorCode code, String detail)) {
                part.fail(
                        code == ErrorCode.RETRYABLE
                                ? new StorageRefusedException(detail)
                                : new StratagraphException(code, detail));
            } else {
                hasServedRead = true;
                if (part.acceptResult(result)) {
                    lastParts.add(part);
                }
            }
        }
    }
}
