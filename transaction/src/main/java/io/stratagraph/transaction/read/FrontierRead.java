package io.stratagraph.transaction.read;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.protocol.storage.ReadBatchEncoder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One read of many keys: splits them by partition, and completes with one value per key, in their order, or with the
 * first failure. It proceeds in rounds of one part per partition, which bounds the keys and bytes in transit.
 *
 * @param <K> {@link ElementId} or {@link ClaimKey}
 */
final class FrontierRead<K, V extends @Nullable Object> extends CompletableFuture<List<V>> {
    /** Bounds the time for which one part occupies a storage node's loop. */
    static final int MAX_PART_KEY_COUNT = 512;

    /** A read that has received this much starts no further round if it can postpone its keys. */
    static final int MAX_EAGER_BYTES = 8 << 20;

    /** The cost of a key whose read continues a long list, which is not cached. */
    private static final int CONTINUATION_COST = 64;

    /** Decoding this much takes about a millisecond. */
    private static final int MAX_INLINE_DECODE_BYTES = 64 << 10;

    /** Edges of this size take half a megabyte of heap. A hundred heavy queries that start together must not all decode them. */
    private static final int MAX_INLINE_EDGE_BYTES = 32 << 10;

    private static final int BYTES_PER_WORK_UNIT = 32;

    /** Smaller reads are bounded by the number of requests alone. */
    private static final int MIN_CHARGED_BYTES = 64 << 10;

    private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

    private final ReadBatcher batcher;
    /** Callers pass lists of many classes, so each access to a list would be a virtual call. */
    private final Object[] keys;

    private final long timestamp;
    private final RequestContext context;
    private final BiFunction<ByteReader, K, V> valueDecoder;
    private final @Nullable Function<K, V> postponedValueFactory;
    private final byte[] template;
    private final int keyCost;
    private final boolean readsEdges;

    /** Links the keys of each partition; see {@link KeySplitter}. */
    private final int[] nextKeyIndexes;

    private @Nullable Object @Nullable [] values;

    /** The parts of the current round that have a result to decode, or further keys. */
    private List<Part> receivedParts = new ArrayList<>();

    /** Whether a null among the values stands for a key that a filter has rejected. */
    private boolean omitsRejections;

    private int openPartCount;

    private long receivedBytes;
    private long undecodedBytes;
    private long reservedBytes;

    /** Set while memory is reserved. An evicted request is no longer charged, so its results must not wait for their turn. */
    private @Nullable Runnable cancelListener;

    /**
     * @param operation the read, without keys
     * @param valueDecoder decodes the value of one key; the values of a filter are {@code Boolean}s
     * @param postponedValueFactory returns a value that reads its key on demand; null if every key must be read now
     */
    FrontierRead(
            ReadBatcher batcher,
            List<K> keys,
            long timestamp,
            RequestContext context,
            ReadOperation operation,
            BiFunction<ByteReader, K, V> valueDecoder,
            @Nullable Function<K, V> postponedValueFactory) {
        this.batcher = batcher;
        this.keys = keys.toArray();
        this.timestamp = timestamp;
        this.context = context;
        this.valueDecoder = valueDecoder;
        this.postponedValueFactory = postponedValueFactory;
        this.template = batcher.getTemplate(operation);
        this.keyCost =
                operation instanceof ReadOperation.Adjacency read && read.cursor() != null ? CONTINUATION_COST : 1;
        this.readsEdges = operation instanceof ReadOperation.Adjacency;
        this.nextKeyIndexes = new int[keys.size()];
    }

    /** Sends the first round. There must be at least one key. */
    void start(SlotTable slots) {
        batcher.keySplitter.splitKeys(keys, slots, nextKeyIndexes, this::sendPart);
    }

    private void sendPart(int partition, int firstKeyIndex, int remainingCount) {
        openPartCount++;
        batcher.add(new Part(partition, firstKeyIndex, remainingCount));
    }

    @SuppressWarnings("unchecked")
    private K getKey(int index) {
        return (K) keys[index];
    }

    private @Nullable Object[] getValues() {
        if (values == null) {
            values = new Object[nextKeyIndexes.length];
        }
        return values;
    }

    /** Decodes the received parts from {@code partIndex} on, each in a task of its own, and then finishes the round. */
    private void decodeInBackground(int partIndex) {
        if (partIndex >= receivedParts.size()) {
            finishRound();
            return;
        }
        Part part = receivedParts.get(partIndex);
        context.executeInBackground(batcher.getLoop()::execute, () -> {
            try {
                context.throwIfCancelled();
                part.decodeResult(getValues());
            } catch (RuntimeException e) {
                completeExceptionally(e);
            }
            decodeInBackground(partIndex + 1);
        });
    }

    /** Decodes all results of a round at once, so that the steps that follow find the values in the processor's cache. */
    @SuppressWarnings("unchecked")
    private void finishRound() {
        if (isDone()) {
            return;
        }
        List<Part> finishedParts = receivedParts;
        receivedParts = new ArrayList<>();
        undecodedBytes = 0;
        @Nullable Object[] values = getValues();
        try {

            for (Part part : finishedParts) {
                part.decodeResult(values);
                if (part.remainingCount > 0) {
                    continuePart(part, values);
                }
            }
        } catch (RuntimeException e) {
            completeExceptionally(e);
            return;
        }
        if (openPartCount == 0) {
            releaseMemory();
            for (int index = 0; omitsRejections && index < values.length; index++) {
                values[index] = Objects.requireNonNullElse(values[index], false);
            }
            complete((List<V>) Arrays.asList(values));
        }
    }

    @Override
    public boolean completeExceptionally(Throwable error) {
        releaseMemory();
        values = null;
        receivedParts.forEach(part -> part.result = null);
        receivedParts.clear();
        return super.completeExceptionally(error);
    }

    private void continuePart(Part part, @Nullable Object[] target) {
        if (postponedValueFactory == null || receivedBytes < MAX_EAGER_BYTES) {
            context.throwIfCancelled();
            sendPart(part.partition, part.firstKeyIndex, part.remainingCount);
            return;
        }
        while (part.remainingCount > 0) {
            int keyIndex = part.takeKeyIndex();
            target[keyIndex] = postponedValueFactory.apply(getKey(keyIndex));
        }
    }

    /** The values are charged until the read completes. From then on, its caller accounts for what it keeps. */
    private void chargeResult(int byteCount) {
        receivedBytes += byteCount;
        undecodedBytes += byteCount;
        context.recordWork(byteCount / BYTES_PER_WORK_UNIT);
        long missingBytes = receivedBytes * HEAP_BYTES_PER_ENCODED_BYTE - reservedBytes;
        if (missingBytes >= MIN_CHARGED_BYTES) {
            try {
                context.reserveMemory(missingBytes);
                reservedBytes += missingBytes;
                if (cancelListener == null) {
                    cancelListener = () -> completeExceptionally(Objects.requireNonNull(context.getCancellation()));
                    context.addCancelListener(cancelListener);
                }
            } catch (StratagraphException e) {
                completeExceptionally(e);
            }
        }
    }

    private void releaseMemory() {
        if (cancelListener != null) {
            context.removeCancelListener(cancelListener);
            cancelListener = null;
        }
        if (reservedBytes > 0) {
            context.getMemory().release(reservedBytes);
            reservedBytes = 0;
        }
    }

    /** The remaining keys of one partition. It requests the first of them, and decoding its result removes those. */
    final class Part extends ReadPart {
        private final int partition;

        private int firstKeyIndex;
        private int remainingCount;
        private @Nullable ReadResult result;

        private Part(int partition, int firstKeyIndex, int remainingCount) {
            this.partition = partition;
            this.firstKeyIndex = firstKeyIndex;
            this.remainingCount = remainingCount;
        }

        void writeTo(ReadBatchEncoder encoder) {
            encoder.writeRead(timestamp, template, getKeyCount());
            for (int count = getKeyCount(), index = firstKeyIndex; count > 0; count--, index = nextKeyIndexes[index]) {
                encoder.writeKey(keys[index]);
            }
        }

        @Override
        int getPartition() {
            return partition;
        }

        @Override
        long getTimestamp() {
            return timestamp;
        }

        @Override
        RequestContext getContext() {
            return context;
        }

        @Override
        int getCost() {
            return getKeyCount() * keyCost;
        }

        @Override
        CompletableFuture<?> getRead() {
            return FrontierRead.this;
        }

        @Override
        boolean acceptResult(ReadResult newResult) {
            if (newResult instanceof ReadResult.KeyResults keyResults && !isDone()) {
                chargeResult(keyResults.length());
            }
            if (newResult instanceof ReadResult.Matches matches
                    && matches.count() == remainingCount
                    && !matches.hasMatch()) {
                // Among many partitions, most parts of a selective filter end here, and are never loaded again.
                omitsRejections = true;
            } else if (!isDone()) {
                result = newResult;
                receivedParts.add(this);
            }
            return --openPartCount == 0;
        }

        @Override
        void continueRead() {
            if ((undecodedBytes > MAX_INLINE_DECODE_BYTES && context.getWorkClass() == WorkClass.BACKGROUND)
                    || (undecodedBytes > MAX_INLINE_EDGE_BYTES && readsEdges && context.isSheddable())) {
                decodeInBackground(0);
            } else {
                finishRound();
            }
        }

        private int getKeyCount() {
            return Math.min(remainingCount, MAX_PART_KEY_COUNT);
        }

        private int takeKeyIndex() {
            int keyIndex = firstKeyIndex;
            firstKeyIndex = nextKeyIndexes[keyIndex];
            remainingCount--;
            return keyIndex;
        }

        /** Has no effect the second time. */
        private void decodeResult(@Nullable Object[] target) {
            ReadResult received = result;
            result = null;
            if (received == null) {
                return;
            }
            if (received instanceof ReadResult.Matches matches) {
                for (int index = 0; index < matches.count() && remainingCount > 0; index++) {
                    target[takeKeyIndex()] = matches.isMatch(index);
                }
                return;
            }
            ByteReader reader = ((ReadResult.KeyResults) received).newReader();
            while (remainingCount > 0 && reader.hasRemaining()) {
                int keyIndex = takeKeyIndex();
                target[keyIndex] = valueDecoder.apply(reader, getKey(keyIndex));
            }
            if (reader.hasRemaining()) {
                throw new MalformedDataException("The result of partition=%d has extraBytes=%d"
                        .formatted(getPartition(), reader.getRemaining()));
            }
        }
    }
}
