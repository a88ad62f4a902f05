package io.stratagraph.transaction.read;

import io.micrometer.core.instrument.Counter;
import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the reads of one lane, through a {@link ReadQueue} per partition and class. One timer enforces the deadlines and
 * cancellations of all of them, so a read that completes within a tick pays for neither.
 */
public final class ReadBatcher implements ReadLoad {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /**
     * An election can keep one read waiting per this much of the lane's memory pool. A lane's traffic grows with its heap, so no
     * fixed count covers an election; see journal/bugs/transaction/reads-refused-during-an-election.md.
     */
    private static final int POOL_BYTES_PER_WAITING_READ = 8 << 10;

    private static final int MIN_WAITING_READ_LIMIT = 4096;

    final KeySplitter keySplitter = new KeySplitter();

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final ReadPolicy policy;
    private final Counter resendCounter;
    private final PacedReads pacedReads;
    private final int waitingReadLimit;
    private final RecentTemplates templates = new RecentTemplates();

    /** The key is {@code 2 * p} for the short reads of partition {@code p}, and one more for its background reads. */
    private final Int2ObjectMap<ReadQueue> queues = new Int2ObjectLinkedOpenHashMap<>();

    private @Nullable CachedReads cache;
    private boolean isTickScheduled;
    private long queueDelayNanos;
    private long busiestQueueDelayNanos;
    private int waitingReadCount;

    public ReadBatcher(NodeRuntime runtime, ClusterView view, ReadPolicy policy) {
        this.runtime = runtime;
        this.view = view;
        this.policy = policy;
        this.pacedReads = new PacedReads(runtime.getLoop(), this::enqueuePart);
        this.waitingReadLimit = Math.clamp(
                runtime.getMemoryPool().getLimitBytes() / POOL_BYTES_PER_WAITING_READ,
                MIN_WAITING_READ_LIMIT,
                Integer.MAX_VALUE);
        this.resendCounter = Counter.builder("stratagraph.front.reads.resent")
                .description("Reads sent again because their replica redirected them or became unreachable")
                .register(runtime.getMeterRegistry());
    }

    /** Makes the snapshots of this batcher ask {@code newCache} for rows and lists first. */
    public void setCache(CachedReads newCache) {
        cache = newCache;
    }

    @Nullable
    CachedReads findCache() {
        return cache;
    }

    /** Reads one page of a scan. */
    CompletableFuture<ReadResult> readScanPage(ReadRequest request, RequestContext context) {
        ScanPart part = new ScanPart(request, context);
        add(part);
        return part.getRead();
    }

    @Override
    public long getQueueDelayNanos() {
        return queueDelayNanos;
    }

    @Override
    public long getBusiestQueueDelayNanos() {
        return busiestQueueDelayNanos;
    }

    /** Sends {@code part} with the next frame for its replica, unless its request is paced. */
    void add(ReadPart part) {
        if (part.getContext().isPaced()) {
            pacedReads.addPart(part);
        } else {
            enqueuePart(part);
        }
    }

    private void enqueuePart(ReadPart part) {
        int partition = part.getPartition();
        if (view.getMap().slots().isDeleted(partition)) {
            part.fail(PartitionRouter.createAbsenceError(partition));
            return;
        }
        boolean isBackground = part.getContext().getWorkClass() == WorkClass.BACKGROUND;
        int key = 2 * partition + (isBackground ? 1 : 0);
        ReadQueue queue = queues.get(key);
        if (queue == null) {
            queue = new ReadQueue(this, runtime, partition, view.getRouter().getRoute(partition), isBackground);
            queues.put(key, queue);
        }
        queue.add(part);
    }

    /** Returns the template of {@code operation}, which has no keys. */
    byte[] getTemplate(ReadOperation operation) {
        return templates.getTemplate(operation);
    }

    EventLoop getLoop() {
        return runtime.getLoop();
    }

    ReadPolicy getPolicy() {
        return policy;
    }

    long getEpoch(long timestamp) {
        return view.getEpoch(timestamp);
    }

    void countResend() {
        resendCounter.increment();
    }

    boolean tryAddWaitingRead() {
        if (waitingReadCount >= waitingReadLimit) {
            return false;
        }
        waitingReadCount++;
        return true;
    }

    void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            runtime.getLoop().schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        isTickScheduled = false;
        long nowNanos = runtime.getLoop().getNanos();

        waitingReadCount = 0;
        // A failed read may start another, which may add a queue.
        for (ReadQueue queue : List.copyOf(queues.values())) {
            if (queue.tick(nowNanos)) {
                scheduleTick();
                waitingReadCount += queue.outage.isActive() ? queue.partCount : 0;
            }
        }
        SlotTable slots = view.getMap().slots();
        long[] delaysNanos = new long[slots.getServingCount()];
        Arrays.setAll(delaysNanos, index -> {
            ReadQueue queue = queues.get(2 * slots.getServingPartition(index));
            return queue == null ? 0 : queue.getQueueDelayNanos(nowNanos);
        });
        Arrays.sort(delaysNanos);
        queueDelayNanos = delaysNanos[delaysNanos.length / 2];
        busiestQueueDelayNanos = delaysNanos[delaysNanos.length * 7 / 8];
    }
}
