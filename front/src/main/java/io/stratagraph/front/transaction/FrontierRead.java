package io.stratagraph.front.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.Slots;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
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
    private final ReadOperation operation;
    private final BiFunction<ByteReader, K, V> answerReader;
    private final byte[] template;

    /** Sorted (partition, key index) pairs, which group the keys at a cost that is independent of the partition count. */
    private final long[] routes;

    /** The parts are linked through {@code previous}. */
    private @Nullable Part lastPart;

    private int unansweredPartCount;

    /**
     * @param operation the read, without keys
     * @param answerReader decodes the answer for one key
     */
    FrontierRead(
            List<K> keys,
            long timestamp,
            long deadlineNanos,
            ReadOperation operation,
            BiFunction<ByteReader, K, V> answerReader) {
        this.keys = keys;
        this.timestamp = timestamp;
        this.deadlineNanos = deadlineNanos;
        this.operation = operation;
        this.answerReader = answerReader;
        this.template = ReadBatch.encodeTemplate(operation);
        this.routes = new long[keys.size()];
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
            lastPart = new Part(start, end, lastPart);
            unansweredPartCount++;
            batcher.add(lastPart);
        }
    }

    /** Decodes all answers at once, so that the steps that follow find the values in the processor's cache. */
    @SuppressWarnings("unchecked")
    void decodeAndComplete() {
        Object[] values = new Object[routes.length];
        try {
            for (Part part = lastPart; part != null; part = part.previous) {
                ByteReader reader = Objects.requireNonNull(part.answers).newReader();
                for (int index = part.start; index < part.end; index++) {
                    int keyIndex = (int) routes[index];
                    values[keyIndex] = answerReader.apply(reader, keys.get(keyIndex));
                }
                if (reader.hasRemaining()) {
                    throw new MalformedDataException("The answers of partition=%d have extraBytes=%d"
                            .formatted(part.getPartition(), reader.getRemaining()));
                }
            }
        } catch (RuntimeException e) {
            completeExceptionally(e);
            return;
        }
        complete((List<V>) Arrays.asList(values));
    }

    /** The keys of one partition: {@code routes[start]} to {@code routes[end - 1]}. */
    final class Part {
        private final int start;
        private final int end;
        private final @Nullable Part previous;
        private ReadResult.@Nullable Answers answers;

        private Part(int start, int end, @Nullable Part previous) {
            this.previous = previous;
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

        long getTimestamp() {
            return timestamp;
        }

        ReadRequest toRequest(long epoch) {
            List<K> partitionKeys = new ArrayList<>(getKeyCount());
            for (int index = start; index < end; index++) {
                partitionKeys.add(keys.get((int) routes[index]));
            }
            return new ReadRequest(getPartition(), epoch, timestamp, operation.withKeys(partitionKeys));
        }

        FrontierRead<K, V> getRead() {
            return FrontierRead.this;
        }

        /** Returns whether the read now has all its answers; the caller then calls {@link #decodeAndComplete}. */
        boolean acceptResult(ReadResult result) {
            try {
                answers = (ReadResult.Answers) requireServed(result);
            } catch (RuntimeException e) {
                fail(e);
                return false;
            }
            return --unansweredPartCount == 0;
        }

        void fail(Throwable error) {
            completeExceptionally(error);
        }
    }
}
