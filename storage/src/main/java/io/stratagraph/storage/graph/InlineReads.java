package io.stratagraph.storage.graph;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.work.RateLimit;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs short reads of the state store on the loop when they need no file, as when a filter excludes the key. Waking another
 * thread for one such read costs the loop as much as the read, and the node several times that; see journal/decisions/storage-cpu.md.
 */
final class InlineReads {
    /** Reads take at most the reciprocal of this as their share of the loop's time. */
    private static final int SUCCESS_COST_MULTIPLE = 10;

    /** The same for attempts that fail, which is all that they cost a node whose data is mostly on disk. */
    private static final int FAILURE_COST_MULTIPLE = 200;

    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A preempted thread or a pause says nothing about the cost of later reads. */
    private static final long MAX_CHARGED_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final KeyValueStore disk;
    private final RateLimit timeLimit;

    InlineReads(EventLoop loop, KeyValueStore disk) {
        this.loop = loop;
        this.disk = disk;
        this.timeLimit = new RateLimit(BURST_NANOS, loop.getNanos());
    }

    /** Like {@link KeyValueStore#tryReadFromMemory}, and also returns null when the share of the loop's time is used up. */
    <T> @Nullable T tryRead(Function<KeyValueReader, T> read) {
        long startNanos = loop.getNanos();
        if (timeLimit.getDelayNanos(startNanos) > 0) {
            return null;
        }
        T result = disk.tryReadFromMemory(read);
        long elapsedNanos = Math.min(loop.getNanos() - startNanos, MAX_CHARGED_NANOS);
        timeLimit.addCost(elapsedNanos * (result == null ? FAILURE_COST_MULTIPLE : SUCCESS_COST_MULTIPLE), startNanos);
        return result;
    }
}
