package io.stratagraph.front.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.Slots;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One read of many keys: splits them by partition, and completes with one value per key, in their order, or with the
 * first failure.
 *
 * @param <K> {@link ElementId} or {@link ClaimKey}
 */
final class FrontierRead<K, V extends @Nullable Object> extends CompletableFuture<List<V>> {
    private final List<K> keys;
    private final long timestamp;
    private final long deadlineNanos;
    private final Function<List<K>, ReadOperation> operationOf;
    private final Function<ReadResult, List<V>> valuesOf;
    private final byte[] template;

    /** Sorted (partition, key index) pairs, which group the keys at a cost that is independent of the partition count. */
    private final long[] routes;

    private final V[] values;
    private int missingCount;

    /** @param valuesOf returns one value per key of the operation that a result answers */
    @SuppressWarnings("unchecked")
    FrontierRead(
            List<K> keys,
            long timestamp,
            long deadlineNanos,
            Function<List<K>, ReadOperation> operationOf,
            Function<ReadResult, List<V>> valuesOf) {
        this.keys = keys;
        this.timestamp = timestamp;
        this.deadlineNanos = deadlineNanos;
        this.operationOf = operationOf;
        this.valuesOf = valuesOf;
        this.template = ReadBatch.encodeTemplate(operationOf.apply(List.of()));
        this.routes = new long[keys.size()];
        this.values = (V[]) new Object[keys.size()];
        this.missingCount = keys.size();
    }

    /** Returns {@code result} unless the leader refused the read. */
    static ReadResult requireServed(ReadResult result) {
        if (result instanceof ReadResult.Refused(ErrorCode code, String detail)) {
            throw code == ErrorCode.RETRYABLE
                    ? new StorageRefusedException(detail)
                    : new StratagraphException(code, detail);
        }
        return result;
    }

    void start(ReadBatcher batcher, int partitionCount) {
        for (int index = 0; index < routes.length; index++) {
            K key = keys.get(index);
            int slot = key instanceof ElementId id ? id.getSlot() : ((ClaimKey) key).getSlot();
            routes[index] = (long) Slots.getPartition(slot, partitionCount) << Integer.SIZE | index;
        }
        Arrays.sort(routes);
        for (int start = 0, end = 0; start < routes.length; start = end) {
            while (end < routes.length && routes[end] >>> Integer.SIZE == routes[start] >>> Integer.SIZE) {
                end++;
            }
            batcher.add(new Part(start, end));
        }
    }

    /** The keys of one partition: {@code routes[start]} to {@code routes[end - 1]}. */
    final class Part {
        private final int start;
        private final int end;

        private Part(int start, int end) {
            this.start = start;
            this.end = end;
        }

        int getPartition() {
            return (int) (routes[start] >>> Integer.SIZE);
        }

        int getKeyCount() {
            return end - start;
        }

        long getDeadlineNanos() {
            return deadlineNanos;
        }

        void writeTo(ByteWriter writer) {
            ReadBatch.writeRead(writer, timestamp, template, getKeyCount());
            for (int index = start; index < end; index++) {
                ReadBatch.writeKey(writer, keys.get((int) routes[index]));
            }
        }

        ReadRequest toRequest() {
            List<K> partitionKeys = new ArrayList<>(getKeyCount());
            for (int index = start; index < end; index++) {
                partitionKeys.add(keys.get((int) routes[index]));
            }
            return new ReadRequest(getPartition(), timestamp, operationOf.apply(partitionKeys));
        }

        void acceptResult(ReadResult result) {
            try {
                List<V> partitionValues = valuesOf.apply(requireServed(result));
                for (int index = start; index < end; index++) {
                    values[(int) routes[index]] = partitionValues.get(index - start);
                }
            } catch (RuntimeException e) {
                fail(e);
                return;
            }
            missingCount -= getKeyCount();
            if (missingCount == 0) {
                complete(Arrays.asList(values));
            }
        }

        void fail(Throwable error) {
            completeExceptionally(error);
        }
    }
}
