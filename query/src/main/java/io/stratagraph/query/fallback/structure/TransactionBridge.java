package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.query.execution.ResultCollector;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.GraphTransaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalInterruptedException;
import org.jspecify.annotations.Nullable;

/**
 * Gives a request's thread blocking access to a transaction that is confined to an event loop.
 *
 * <p>Writes and read conditions are queued, and are applied in order before the next read, so that a thread switch is
 * paid only per batch of reads.
 */
public final class TransactionBridge {
    /** Bounds the queue, and the time for which applying it occupies the loop. */
    private static final int MAX_QUEUED_VALUE_BYTES = 32 << 10;

    private static final int MAX_QUEUED_OPERATIONS = 4_096;

    private record PropertyWrite(ElementId vertex, String key, List<PropertyValue> values)
            implements Consumer<GraphTransaction> {
        @Override
        public void accept(GraphTransaction transaction) {
            transaction.setProperty(vertex, key, values);
        }
    }

    private final EventLoop loop;
    private final GraphTransaction transaction;
    private final WorkThrottle.Permit permit;
    private List<Consumer<GraphTransaction>> queuedOperations = new ArrayList<>();
    /** Written on the loop while the request's thread waits. */
    private int readCount;
    /** Confined to the loop. */
    private boolean closed;

    public TransactionBridge(EventLoop loop, GraphTransaction transaction, WorkThrottle.Permit permit) {
        this.permit = permit;
        this.loop = loop;
        this.transaction = transaction;
    }

    /** Blocks until {@code future} completes, and rethrows its failure unwrapped. */
    public <T> T await(CompletableFuture<T> future) {
        try {
            permit.releaseProcessor();
            T result = future.get();
            permit.acquireProcessor();
            return result;
        } catch (InterruptedException e) {
            throw new TraversalInterruptedException();
        } catch (ExecutionException e) {
            throw new TransactionFailure(Futures.unwrap(Objects.requireNonNull(e.getCause())));
        }
    }

    boolean isReadOnly() {
        return transaction.isReadOnly();
    }

    boolean registerReturnedProperties() {
        return transaction.registerReturnedProperties();
    }

    /** Returns the number of batches so far that had to wait for another node. */
    public int getReadCount() {
        return readCount;
    }

    /** Runs one batch of reads that registers no read condition. */
    <T> T read(Function<GraphReader, CompletableFuture<T>> batch) {
        return callOnLoop(reader -> {
            CompletableFuture<T> result = batch.apply(reader);
            readCount += result.isDone() ? 0 : 1;
            return result;
        });
    }

    /** Runs one batch of reads that registers everything that it returns. */
    <T> T readAndRegister(Function<GraphReader, CompletableFuture<T>> batch) {
        return read(_ -> batch.apply(transaction.getReader()));
    }

    <T> T callOnLoop(Function<GraphReader, CompletableFuture<T>> operation) {
        List<Consumer<GraphTransaction>> operations = queuedOperations;
        queuedOperations = new ArrayList<>();
        Executor executor =
                permit.isHeavy() ? task -> loop.execute(() -> loop.execute(WorkClass.BACKGROUND, task)) : loop;
        return await(CompletableFuture.completedFuture(operations)
                .thenComposeAsync(
                        queued -> {
                            applyOperations(queued);
                            return operation.apply(transaction.getPrefetchReader());
                        },
                        executor));
    }

    /** Runs {@code plan} on the executor, which registers what it reads. */
    List<@Nullable Object> runPlan(QueryPlan plan) {
        return read(_ -> ResultCollector.collectResults(plan, transaction, loop));
    }

    void registerRead(ReadCondition condition) {
        enqueue(target -> target.registerRead(condition));
    }

    /** Replaces the last queued operation if it writes the same property, so that a long list is applied once. */
    void enqueuePropertyWrite(ElementId vertex, String key, List<PropertyValue> values) {
        if (!queuedOperations.isEmpty()
                && queuedOperations.getLast() instanceof PropertyWrite last
                && last.vertex.equals(vertex)
                && last.key.equals(key)
                && last.values.size() > 1) {
            queuedOperations.removeLast();
        }
        enqueue(new PropertyWrite(vertex, key, values));
    }

    void enqueue(Consumer<GraphTransaction> operation) {
        queuedOperations.add(operation);
        if (queuedOperations.size() >= MAX_QUEUED_OPERATIONS) {
            callOnLoop(_ -> CompletableFuture.completedFuture(true));
        }
    }

    /** Applies the queued writes if they hold the copy of a large {@code value}, so that the transaction's limit bounds such copies. */
    void flushIfLarge(@Nullable Object value) {
        if ((value instanceof Collection || value instanceof Map)
                && Values.estimateExpandedBytes(value) > MAX_QUEUED_VALUE_BYTES) {
            callOnLoop(_ -> CompletableFuture.completedFuture(true));
        }
    }

    /** Applies what is still queued. Runs on the loop, after the request's thread has ended. */
    public void applyRemainingOperations() {
        applyOperations(queuedOperations);
    }

    /** Detaches the transaction from a thread that may still be running. Runs on the loop. */
    public void close() {
        closed = true;
    }

    private void applyOperations(List<Consumer<GraphTransaction>> operations) {
        if (closed) {
            throw new TraversalInterruptedException();
        }
        operations.forEach(operation -> operation.accept(transaction));
    }
}
