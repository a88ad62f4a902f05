package io.stratagraph.bench.run;

import io.stratagraph.bench.check.AnswerChecker;
import io.stratagraph.bench.check.WrongAnswerException;
import io.stratagraph.bench.report.Measurements;
import io.stratagraph.bench.traffic.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers of a run. The first ones wait in memory until the run ends, so a short trial leaves its cores to the servers.
 * The others are checked on threads of their own, so that the cost of one check does not count toward the latency of
 * the requests behind it. If the threads fall behind, the caller checks its batch itself.
 */
final class CheckerPool implements AutoCloseable {
    private static final int MAX_QUEUED_BATCH_COUNT = 1024;

    /** An answer takes up to about 2 KiB. */
    private static final long MAX_DEFERRED_ANSWER_COUNT =
            Math.min(1_000_000, Runtime.getRuntime().maxMemory() >> 14);

    /** The arguments of {@link AnswerChecker#checkDuringRun}. */
    record Answer(Request request, List<Object> results, long sendMicros, long receiveMicros) {}

    private final AnswerChecker checker;
    private final ThreadPoolExecutor executor;
    private final Measurements findings = new Measurements(false);
    private final Queue<List<Answer>> deferredBatches = new ConcurrentLinkedQueue<>();
    private final AtomicLong submittedAnswerCount = new AtomicLong();
    private volatile @Nullable Throwable failure;

    CheckerPool(AnswerChecker checker, int threadCount) {
        this.checker = checker;
        this.executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_BATCH_COUNT),
                Thread.ofPlatform().name("bench-checker-", 0).daemon().factory(),
                new ThreadPoolExecutor.CallerRunsPolicy());
    }

    void checkLater(List<Answer> batch) {
        if (submittedAnswerCount.addAndGet(batch.size()) <= MAX_DEFERRED_ANSWER_COUNT) {
            deferredBatches.add(batch);
        } else {
            executor.execute(() -> batch.forEach(this::checkNow));
        }
    }

    void checkNow(Answer answer) {
        try {
            if (!checker.checkDuringRun(answer.request, answer.results, answer.sendMicros, answer.receiveMicros)) {
                synchronized (findings) {
                    findings.recordPartialCheck();
                }
            }
        } catch (WrongAnswerException exception) {
            synchronized (findings) {
                findings.recordWrongAnswer(answer.request + ": " + exception.getMessage());
            }
        } catch (RuntimeException | Error exception) {
            failure = exception;
        }
    }

    /** Waits for all checks, and returns the wrong answers and partial checks. Throws if a check itself failed. */
    Measurements finishChecks() {
        List<List<Answer>> batches = new ArrayList<>(deferredBatches);
        deferredBatches.clear();
        // Decoded results are large, so each batch is dropped after its checks.
        IntStream.range(0, batches.size())
                .parallel()
                .forEach(index -> batches.set(index, List.of()).forEach(this::checkNow));
        close();
        Throwable cause = failure;
        if (cause != null) {
            throw new IllegalStateException("Cannot check an answer", cause);
        }
        return findings;
    }

    @Override
    public void close() {
        executor.close();
    }
}
