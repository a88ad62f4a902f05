package io.stratagraph.query.fallback;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.execution.ResultSink;
import io.stratagraph.query.fallback.process.StorageStrategy;
import io.stratagraph.query.fallback.structure.MemoryMeter;
import io.stratagraph.query.fallback.structure.TransactionBridge;
import io.stratagraph.query.fallback.structure.TransactionFailure;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import io.stratagraph.query.fallback.structure.WorkBudget;
import io.stratagraph.query.fallback.structure.WorkThrottle;
import io.stratagraph.query.language.Query;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.GraphTransaction;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query in one transaction, on a thread of its own. Its methods are called, and its future completes, on the
 * transaction's loop. Once the future is complete, the thread no longer affects the transaction.
 */
public final class TraversalTask {
    /** An estimate of the batch of results that a streaming query holds. */
    private static final long STREAMING_BYTES = 512 << 10;

    private static final int MAX_VIRTUAL_THREAD_STEP_COUNT = 200;
    private static final long BASE_STACK_BYTES = 2 << 20;

    /** Address space, of which a step touches about 1 KiB. */
    private static final long STACK_BYTES_PER_STEP = 8 << 10;

    private final EventLoop loop;
    private final RequestContext request;
    private final ResultSink sink;
    private final WorkThrottle.Permit permit;
    private final TransactionBridge bridge;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private long reservedBytes;

    /** Written by the query's thread before it ends. */
    private List<@Nullable Object> lastResults = List.of();

    public TraversalTask(
            EventLoop loop,
            GraphTransaction transaction,
            RequestContext request,
            WorkThrottle throttle,
            ResultSink sink) {
        this.loop = loop;
        this.request = request;
        this.sink = sink;
        this.permit = throttle.createPermit(() -> loop.execute(this::demoteRequest));
        this.bridge = new TransactionBridge(loop, transaction, permit);
    }

    /**
     * Starts {@code query}. The future succeeds when the sink has all results and the transaction holds all writes, and fails
     * as soon as the request is cancelled. {@code explain()} and {@code profile()} report {@code cause} as the reason for the fallback.
     */
    public CompletableFuture<Void> start(Query query, String cause) {
        setReservation(MemoryMeter.INITIAL_BYTES);
        long seed = loop.getRandom().nextLong();
        // A cancelled request is no longer charged, so a thread that still waits for a carrier must not retain it.
        AtomicReference<Runnable> body = new AtomicReference<>(() -> {
            Throwable failure = runQuery(query, cause, new SinkAdapter(), seed);
            loop.execute(() -> completeTask(failure));
        });
        Thread thread = createThreadBuilder(query)
                .start(() -> Objects.requireNonNull(body.get()).run());
        Runnable canceller = () -> {
            body.set(() -> {});
            bridge.close();
            thread.interrupt();
            completion.completeExceptionally(request.getCancellation());
        };
        request.addCancelListener(canceller);
        return completion.whenComplete((_, _) -> {
            request.removeCancelListener(canceller);
            request.getMemory().release(reservedBytes);
        });
    }

    /** Each of TinkerPop's steps calls the one before it, and the stack of a virtual thread has a fixed limit. */
    private static Thread.Builder createThreadBuilder(Query query) {
        long stepCount = query.getStatements().stream()
                .mapToLong(statement -> countSteps(statement.bytecode()))
                .max()
                .orElse(0);
        return stepCount <= MAX_VIRTUAL_THREAD_STEP_COUNT
                ? Thread.ofVirtual()
                : Thread.ofPlatform()
                        .name("long-traversal")
                        .daemon()
                        .stackSize(BASE_STACK_BYTES + stepCount * STACK_BYTES_PER_STEP);
    }

    private static long countSteps(@Nullable Object argument) {
        return argument instanceof Bytecode traversal
                ? traversal.getStepInstructions().stream()
                        .mapToLong(step -> 1
                                + Arrays.stream(step.getArguments())
                                        .mapToLong(TraversalTask::countSteps)
                                        .sum())
                        .sum()
                : 0;
    }

    private void demoteRequest() {
        request.recordWork(RequestContext.SHORT_READ_WORK_UNITS + 1);
    }

    private void setReservation(long byteCount) {
        request.throwIfCancelled();
        if (byteCount > reservedBytes) {
            request.reserveMemory(byteCount - reservedBytes);
        } else {
            request.getMemory().release(reservedBytes - byteCount);
        }
        reservedBytes = byteCount;
    }

    /** Runs on the query's thread. */
    private void awaitReservation(long byteCount) {
        bridge.await(CompletableFuture.runAsync(() -> setReservation(byteCount), loop));
    }

    /** Runs on the query's thread. */
    private boolean tryReserveSpareMemory(long byteCount) {
        return bridge.await(CompletableFuture.supplyAsync(
                () -> {
                    boolean isSpare = byteCount - reservedBytes <= request.getSpareMemoryBytes();
                    if (isSpare) {
                        setReservation(byteCount);
                    }
                    return isSpare;
                },
                loop));
    }

    private @Nullable Throwable runQuery(Query query, String cause, ResultConsumer consumer, long seed) {
        try (permit) {
            MemoryMeter memory = new MemoryMeter(this::awaitReservation, this::tryReserveSpareMemory);
            TransactionGraph graph = new TransactionGraph(
                    bridge,
                    new WorkBudget(permit, memory),
                    new SplittableRandom(seed),
                    StorageStrategy.LOOKUP_STRATEGIES,
                    query.isMutating());
            StatementRunner runner = new StatementRunner(graph, cause, consumer);
            memory.addRoot(runner);
            query.evaluate(runner);
            runner.finish();
            return null;
        } catch (RuntimeException | Error e) {
            return classifyFailure(e);
        }
    }

    /** TinkerPop reports a wrong query with any runtime exception, and sometimes wraps what passes through it. */
    private static Throwable classifyFailure(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            switch (cause) {
                case TransactionFailure _ -> {
                    return Objects.requireNonNull(cause.getCause());
                }
                case StratagraphException _ -> {
                    return cause;
                }
                case OutOfMemoryError _ -> {
                    return StratagraphException.invalidRequest(
                            "the request needs more memory than the front server's heap of %d MiB has free"
                                    .formatted(Runtime.getRuntime().maxMemory() >> 20));
                }
                case StackOverflowError _ -> {
                    return StratagraphException.invalidRequest(
                            "the traversal chains or nests too many steps; split it");
                }
                default -> {}
            }
        }
        String message = Objects.requireNonNullElse(
                failure.getMessage(), failure.getClass().getSimpleName());
        return failure instanceof Error
                ? failure
                : new StratagraphException(ErrorCode.INVALID_REQUEST, message, failure);
    }

    private void completeTask(@Nullable Throwable failure) {
        if (completion.isDone()) {
            return;
        }
        if (failure != null) {
            completion.completeExceptionally(failure);
            return;
        }
        Futures.forward(
                Futures.callSafely(() -> {
                    bridge.applyRemainingOperations();
                    return sink.offerResults(lastResults, true);
                }),
                completion);
    }

    /** Passes results from the query's thread to the loop. The last ones go with the thread's end, which saves a switch. */
    private final class SinkAdapter implements ResultConsumer {
        @Override
        public boolean acceptsBulk() {
            return sink.acceptsBulk();
        }

        @Override
        public boolean materializesProperties() {
            return sink.materializesProperties();
        }

        @Override
        public void acceptResults(List<@Nullable Object> results, boolean last) {
            if (last) {
                lastResults = results;
                return;
            }
            bridge.await(Futures.callOnLoop(loop, () -> {
                demoteRequest();
                setReservation(Math.max(reservedBytes, STREAMING_BYTES));
                return sink.offerResults(results, false);
            }));
        }
    }
}
