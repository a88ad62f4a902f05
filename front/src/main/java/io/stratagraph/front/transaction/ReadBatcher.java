package io.stratagraph.front.transaction;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.cluster.PartitionRouter.Redirect;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the reads of one lane: those between two frames go to each partition's leader as one {@link ReadBatch}.
 *
 * <p>A batch is sent once. A read that the leader defers, or whose batch fails, is sent again by itself, and the router
 * then follows leader changes until its deadline.
 */
final class ReadBatcher {
    /** Bounds the time for which a batch occupies a storage node's loop. A larger read has a batch to itself. */
    private static final int FULL_BATCH_KEY_COUNT = 256;

    private static final int MAX_RETAINED_BYTES = 16 << 10;

    private static final long SLOW_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The reads for one partition that are not sent yet. */
    private static final class Batch {
        final int partition;
        ByteWriter writer = new ByteWriter();
        List<FrontierRead<?, ?>.Part> parts = new ArrayList<>();
        boolean isSendScheduled;
        int keyCount;
        long epoch;
        long earliestDeadlineNanos;

        Batch(int partition) {
            this.partition = partition;
        }
    }

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterView view;
    private final PartitionRouter router;
    private final List<Batch> batches = new ArrayList<>();

    private long slowBatchCount;

    ReadBatcher(NodeRuntime runtime, ClusterView view) {
        this.loop = runtime.getLoop();
        this.rpc = runtime.getRpc();
        this.view = view;
        this.router = view.getRouter();
    }

    /** Sends {@code part} with the next frame for its leader. */
    void add(FrontierRead<?, ?>.Part part) {
        while (batches.size() <= part.getPartition()) {
            batches.add(new Batch(batches.size()));
        }
        Batch batch = batches.get(part.getPartition());
        long epoch = view.getEpoch(part.getTimestamp());
        if (batch.epoch != epoch || batch.keyCount + part.getKeyCount() > FULL_BATCH_KEY_COUNT) {
            send(batch);
        }
        batch.epoch = epoch;
        if (batch.parts.isEmpty() || part.getDeadlineNanos() - batch.earliestDeadlineNanos < 0) {
            batch.earliestDeadlineNanos = part.getDeadlineNanos();
        }
        part.writeTo(batch.writer);
        batch.parts.add(part);
        batch.keyCount += part.getKeyCount();
        if (!batch.isSendScheduled) {
            batch.isSendScheduled = true;
            rpc.runBeforeSend(router.getAddress(router.getLeader(batch.partition)), () -> {
                batch.isSendScheduled = false;
                send(batch);
            });
        }
    }

    /** Sends {@code request} by itself, until a leader answers. */
    CompletableFuture<ReadResult> readAlone(ReadRequest request, long deadlineNanos) {
        return router.callLeader(
                request.partition(), StorageMethods.READ, request, deadlineNanos, ReadResult::toRedirect);
    }

    long getSlowBatchCount() {
        return slowBatchCount;
    }

    private void send(Batch batch) {
        if (batch.keyCount == 0) {
            return;
        }
        List<FrontierRead<?, ?>.Part> parts = batch.parts;
        ReadBatch request = new ReadBatch(batch.partition, batch.epoch, batch.writer.toByteArray());
        batch.parts = new ArrayList<>(parts.size() + parts.size() / 2);
        batch.keyCount = 0;
        batch.writer.truncate(0);
        if (request.reads().length > MAX_RETAINED_BYTES) {
            batch.writer = new ByteWriter();
        }
        long sendNanos = loop.getNanos();
        if (batch.earliestDeadlineNanos - sendNanos < PartitionRouter.FIRST_ATTEMPT_TIMEOUT_NANOS) {
            // The batch's timeout would pass a deadline, and a shorter one would fail the other reads too.
            loop.execute(() -> parts.forEach(this::resend));
            return;
        }
        String nodeName = router.getLeader(batch.partition);
        rpc.call(
                        router.getAddress(nodeName),
                        StorageMethods.READ_BATCH,
                        request,
                        PartitionRouter.FIRST_ATTEMPT_TIMEOUT_NANOS)
                .whenComplete((response, error) -> {
                    slowBatchCount += loop.getNanos() - sendNanos > SLOW_BATCH_NANOS ? 1 : 0;
                    onResponse(request.partition(), nodeName, parts, response);
                });
    }

    private void onResponse(
            int partition, String nodeName, List<FrontierRead<?, ?>.Part> parts, @Nullable ReadBatchResponse response) {
        List<ReadResult> results = response == null ? List.of() : response.decodeResults();
        Redirect redirect =
                response == null ? new Redirect(null) : results.getFirst().toRedirect();
        if (redirect != null) {
            router.reportFailure(partition, nodeName, redirect.leaderHint());
            parts.forEach(this::resend);
            return;
        }
        router.reportSuccess(partition, nodeName);
        // The parts have left the processor's cache since they were sent. In a short loop, their loads overlap.
        List<FrontierRead<?, ?>> answeredReads = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            ReadResult result = results.get(index);
            if (result instanceof ReadResult.Deferred || result instanceof ReadResult.NotLeader) {
                resend(parts.get(index));
            } else if (parts.get(index).acceptResult(result)) {
                answeredReads.add(parts.get(index).getRead());
            }
        }
        answeredReads.forEach(FrontierRead::decodeAndComplete);
    }

    private void resend(FrontierRead<?, ?>.Part part) {
        readAlone(part.toRequest(view.getEpoch(part.getTimestamp())), part.getDeadlineNanos())
                .whenComplete((result, error) -> {
                    if (error != null) {
                        part.fail(Futures.unwrap(error));
                    } else if (part.acceptResult(result)) {
                        part.getRead().decodeAndComplete();
                    }
                });
    }
}
