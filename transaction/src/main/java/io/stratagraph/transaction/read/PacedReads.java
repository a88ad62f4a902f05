package io.stratagraph.transaction.read;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.RateLimit;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Limits the work that the paced requests of one lane cause on storage nodes, where one read can start thousands of scans without
 * a task of its query.
 */
final class PacedReads {
    /** A part of this cost or more takes about a millisecond of a storage node's CPU. */
    private static final int FULL_PART_COST = 64;

    static final long FULL_PART_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int BURST_PART_COUNT = 4;

    private final EventLoop loop;
    private final Consumer<ReadPart> sender;
    private final RateLimit limit;
    private final Queue<ReadPart> parts = new ArrayDeque<>();
    private boolean isTimerScheduled;

    PacedReads(EventLoop loop, Consumer<ReadPart> sender) {
        this.loop = loop;
        this.sender = sender;
        this.limit = new RateLimit(BURST_PART_COUNT * FULL_PART_INTERVAL_NANOS, loop.getNanos());
    }

    void addPart(ReadPart part) {
        parts.add(part);
        sendDueParts();
    }

    private void sendDueParts() {
        long nowNanos = loop.getNanos();
        while (!parts.isEmpty() && limit.getDelayNanos(nowNanos) <= 0) {
            ReadPart part = parts.remove();
            StratagraphException cancellation = part.getContext().getCancellation();
            if (cancellation != null) {
                part.fail(cancellation);
            } else {
                limit.addCost(
                        FULL_PART_INTERVAL_NANOS * Math.min(part.getCost(), FULL_PART_COST) / FULL_PART_COST, nowNanos);
                sender.accept(part);
            }
        }
        if (!parts.isEmpty() && !isTimerScheduled) {
            isTimerScheduled = true;
            loop.schedule(limit.getDelayNanos(nowNanos), () -> {
                isTimerScheduled = false;
                sendDueParts();
            });
        }
    }
}
