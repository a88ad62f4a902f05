package io.stratagraph.front.read;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.protocol.storage.ReadBatchEncoder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.work.RequestContext;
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

    private static final int BYTES_PER_WORK_UNIT = 64;

    /** Smaller rounds are bounded by the number of requests alone. */
    private static final int MIN_CHARGED_BYTES = 16 << 10;

    private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

    private final ReadBatcher batcher;
    private final List<K> keys;
    private final long timestamp;
    private final RequestContext context;
    private final BiFunction<ByteReader, K, V> valueDecoder;
    private final @Nullable Function<K, V> postponedValueFactory;
    private final byte[] template;
    private final int keyCost;

    /** Sorted (partition, key index) pairs, which split the keys at a cost that is independent of the partition count. */
    private final long[] routes;

    private @Nullable Object @Nullable [] values;

    /** The parts of the current round are linked through {@code previous}. */
    private @Nullable Part lastPart;

    private int openPartCount;
    private long receivedBytes;
    private long reservedBytes;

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
        this.keys = keys;
        this.timestamp = timestamp;
        this.context = context;
        this.valueDecoder = valueDecoder;
        this.postponedValueFactory = postponedValueFactory;
        this.template = batcher.getTemplate(operation);
        this.keyCost =
                operation instanceof ReadOperation.Adjacency read && read.cursor() != null ? CONTINUATION_COST : 1;
        this.routes = new long[keys.size()];
    }

    /** Sends the first round. There must be at least one key. */
    void start(SlotTable slots) {
        for (int index = 0; index < routes.length; index++) {
            int slot = ReadOperation.getSlot(keys.get(index));
            routes[index] = (long) slots.getPartition(slot) << Integer.SIZE | index;
        }
        Arrays.sort(routes);
        for (int start = 0, end = 0; start < routes.length; start = end) {
            while (end < routes.length && routes[end] >>> Integer.SIZE == routes[start] >>> Integer.SIZE) {
                end++;
            }
            sendPart(start, end);
        }
    }

    private void sendPart(int start, int end) {
        lastPart = new Part(start, end, lastPart);
        openPartCount++;
        batcher.add(lastPart);
    }

    /** Decodes all results of a round at once, so that the steps that follow find the values in the processor's cache. */
    @SuppressWarnings("unchecked")
    private void finishRound() {
        if (isDone()) {
            return;
        }
        Part finishedParts = lastPart;
        lastPart = null;
        if (values == null) {
            values = new Object[routes.length];
        }
        try {
            chargeRound(finishedParts);
            for (Part part = finishedParts; part != null; part = part.previous) {
                continuePart(part.decodeResult(values), part.end, values);
            }
        } catch (RuntimeException e) {
            completeExceptionally(e);
            return;
        }
        if (openPartCount == 0) {
            releaseMemory();
            complete((List<V>) Arrays.asList(values));
        }
    }

    @Override
    public boolean completeExceptionally(Throwable error) {
        releaseMemory();
        return super.completeExceptionally(error);
    }

    private void continuePart(int start, int end, @Nullable Object[] target) {
        if (postponedValueFactory != null && receivedBytes >= MAX_EAGER_BYTES) {
            for (int index = start; index < end; index++) {
                target[(int) routes[index]] = postponedValueFactory.apply(keys.get((int) routes[index]));
            }
        } else if (start < end) {
            context.throwIfCancelled();
            sendPart(start, end);
        }
    }

    /** The values are charged until the read completes. From then on, its caller accounts for what it keeps. */
    private void chargeRound(@Nullable Part parts) {
        long roundBytes = 0;
        for (Part part = parts; part != null; part = part.previous) {
            roundBytes += part.result instanceof ReadResult.Answers answers ? answers.length() : 0;
        }
        receivedBytes += roundBytes;
        context.recordWork(roundBytes / BYTES_PER_WORK_UNIT);
        if (roundBytes >= MIN_CHARGED_BYTES) {
            context.reserveMemory(roundBytes * HEAP_BYTES_PER_ENCODED_BYTE);
            reservedBytes += roundBytes * HEAP_BYTES_PER_ENCODED_BYTE;
        }
    }

    private void releaseMemory() {
        if (reservedBytes > 0) {
            context.getMemory().release(reservedBytes);
            reservedBytes = 0;
        }
    }

    /** The remaining keys of one partition, {@code routes[start]} to {@code routes[end - 1]}. It requests the first of them. */
    final class Part extends ReadPart {
        private final int start;
        private final int end;
        private final @Nullable Part previous;
        private @Nullable ReadResult result;

        private Part(int start, int end, @Nullable Part previous) {
            this.previous = previous;
            this.start = start;
            this.end = end;
        }

        void writeTo(ReadBatchEncoder encoder) {
            int keyCount = getKeyCount();
            encoder.writeRead(timestamp, template, keyCount);
            for (int index = start; index < start + keyCount; index++) {
                encoder.writeKey(keys.get((int) routes[index]));
            }
        }

        @Override
        int getPartition() {
            return (int) (routes[start] >>> Integer.SIZE);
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
            result = newResult;
            return --openPartCount == 0;
        }

        @Override
        void continueRead() {
            finishRound();
        }

        private int getKeyCount() {
            return Math.min(end - start, MAX_PART_KEY_COUNT);
        }

        /** Returns the index in {@code routes} of the first key that the result does not cover. */
        private int decodeResult(@Nullable Object[] target) {
            int index = start;
            if (result instanceof ReadResult.Matches matches) {
                for (; index < end && index - start < matches.count(); index++) {
                    target[(int) routes[index]] = matches.isMatch(index - start);
                }
                return index;
            }
            ByteReader reader = ((ReadResult.Answers) Objects.requireNonNull(result)).newReader();
            for (; index < end && reader.hasRemaining(); index++) {
                int keyIndex = (int) routes[index];
                target[keyIndex] = valueDecoder.apply(reader, keys.get(keyIndex));
            }
            if (reader.hasRemaining()) {
                throw new MalformedDataException("The result of partition=%d has extraBytes=%d"
                        .formatted(getPartition(), reader.getRemaining()));
            }
            return index;
        }
    }
}
