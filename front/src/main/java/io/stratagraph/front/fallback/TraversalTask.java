package io.stratagraph.front.fallback;

import io.stratagraph.front.fallback.process.StorageStrategy;
import io.stratagraph.front.fallback.structure.TransactionBridge;
import io.stratagraph.front.fallback.structure.TransactionFailure;
import io.stratagraph.front.fallback.structure.TransactionGraph;
import io.stratagraph.front.fallback.structure.WorkBudget;
import io.stratagraph.front.query.Query;
import io.stratagraph.front.transaction.GraphTransaction;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.EventLoop;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query in one transaction, on a virtual thread. Its methods are called, and its future completes, on the
 * transaction's loop. Once the future is complete, the thread no longer affects the transaction.
 */
public final class TraversalTask {
    private final TransactionBridge bridge;
    private final Thread thread;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    private TraversalTask(
            EventLoop loop, GraphTransaction transaction, Query query, String cause, ResultConsumer consumer) {
        this.bridge = new TransactionBridge(loop, transaction);
        long seed = loop.getRandom().nextLong();
        this.thread = Thread.ofVirtual().unstarted(() -> {
            Throwable failure = runQuery(query, cause, consumer, seed);
            loop.execute(() -> completeTask(failure));
        });
    }

    /** Starts {@code query}. {@code explain()} and {@code profile()} report {@code cause} as the reason for the fallback. */
    public static TraversalTask start(
            EventLoop loop, GraphTransaction transaction, Query query, String cause, ResultConsumer consumer) {
        TraversalTask task = new TraversalTask(loop, transaction, query, cause, consumer);
        task.thread.start();
        return task;
    }

    /** Returns a future that succeeds when the transaction holds all writes of the query. It is not committed. */
    public CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /** Fails the task at once with {@code reason} and interrupts its thread, unless it has ended. */
    public void cancel(Throwable reason) {
        if (!completion.isDone()) {
            bridge.close();
            thread.interrupt();
            completion.completeExceptionally(reason);
        }
    }

    private @Nullable Throwable runQuery(Query query, String cause, ResultConsumer consumer, long seed) {
        try {
            TransactionGraph graph = new TransactionGraph(
                    bridge, new SplittableRandom(seed), StorageStrategy.LOOKUP_STRATEGIES, query.isMutating());
            StatementRunner runner = new StatementRunner(graph, cause, consumer);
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
                    return WorkBudget.createMemoryError();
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
        try {
            bridge.applyRemainingOperations();
        } catch (RuntimeException e) {
            completion.completeExceptionally(e);
        }
        completion.complete(null);
    }
}
