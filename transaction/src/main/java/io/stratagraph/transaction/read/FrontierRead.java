package io.stratagraph.transaction.read;

import io.stratagraph.model.IdList;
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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One read of many keys, which completes with one value per key, in their order, or with the first failure. The {@link CachedReads} may set
 * some of the values. The other keys are split by partition, and read in rounds of one part per partition, which bounds the keys and bytes
 * in transit.
 */
public final class FrontierRead<V extends @Nullable Object> extends CompletableFuture<List<V>> {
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

    private static final ReadOperation CLAIMS = new ReadOperation.Claims(List.of());
    private static final IdList NO_IDS = new IdList(0);
    private static final byte[] NO_TEMPLATE = {};
    private static final int[] NO_LINKS = {};

    private final Snapshot snapshot;
    private final RequestContext context;
    private final IdList ids;

    /** The keys instead of {@code ids}, unless null. */
    private final @Nullable List<ClaimKey> claims;

    private final ReadOperation operation;
    private final ResultColumn<V> results;

    /** The keys without a result; at least 0. */
    private int openKeyCount;

    /** Set when the first key goes to storage, like {@code links}. */
    private byte[] template = NO_TEMPLATE;

    /** Links the keys of each partition; see {@link KeySplitter}. */
    private int[] links = NO_LINKS;

    /** The stack of the parts that have a result to decode. */
    private @Nullable Part receivedParts;

    /** The stack of the parts whose result is decoded, and lacked some of their keys. */
    private @Nullable Part unfinishedParts;

    private int openPartCount;

    private long receivedBytes;
    private long undecodedBytes;
    private long reservedBytes;

    /** Set while memory is reserved. An evicted request is no longer charged, so its results must not wait for their turn. */
    private @Nullable Runnable cancelListener;

    /** {@code operation} has no keys. */
    FrontierRead(Snapshot snapshot, IdList ids, ReadOperation operation, ResultColumn<V> results) {
        this(snapshot, ids, null, operation, results);
    }

    private FrontierRead(
            Snapshot snapshot,
            IdList ids,
            @Nullable List<ClaimKey> claims,
            ReadOperation operation,
            ResultColumn<V> results) {
        this.snapshot = snapshot;
        this.context = snapshot.getContext();
        this.ids = ids;
        this.claims = claims;
        this.operation = operation;
        this.results = results;
        this.openKeyCount = results.size();
    }

    static FrontierRead<byte[]> createForClaims(Snapshot snapshot, List<ClaimKey> keys) {
        return new FrontierRead<>(snapshot, NO_IDS, List.copyOf(keys), CLAIMS, new ClaimValues(keys.size()));
    }

    /** Returns the keys, which the caller must not change. */
    public IdList getIds() {
        return ids;
    }

    /** Returns the read, without keys. */
    public ReadOperation getOperation() {
        return operation;
    }

    public long getTimestamp() {
        return snapshot.getTimestamp();
    }

    public SlotTable getSlots() {
        return snapshot.slots;
    }

    public RequestContext getContext() {
        return context;
    }

    public ResultColumn<V> getResults() {
        return results;
    }

    /** Records that {@code count} further results are set, and completes the read if they were the last. */
    public void finishKeys(int count) {
        openKeyCount -= count;
        if (openKeyCount < 0) {
            throw new IllegalStateException("A read has openKeyCount=" + openKeyCount);
        }
        if (openKeyCount == 0) {
            releaseMemory();
            complete(results);
        }
    }

    public void readAllFromStorage() {
        readFromStorage(null, results.size());
    }

    /** Reads the keys at the first {@code count} of {@code keyIndexes}, or the first {@code count} keys if that is null. It does not keep the array. */
    public void readFromStorage(int @Nullable [] keyIndexes, int count) {
        if (count == 0) {
            finishKeys(0);
            return;
        }
        StratagraphException cancellation = context.getCancellation();
        if (cancellation != null) {
            completeExceptionally(cancellation);
            return;
        }
        context.recordWork(count);
        snapshot.getCounters().countRoundTrip();
        snapshot.getCounters().keyReadCount += count;
        if (links.length == 0) {
            links = new int[results.size()];
            template = snapshot.batcher.getTemplate(operation);
        }
        for (int position = 0; position < count; position++) {
            int index = keyIndexes == null ? position : keyIndexes[position];
            links[index] =
                    claims == null ? ids.getSlot(index) : claims.get(index).getSlot();
        }
        snapshot.batcher.keySplitter.splitKeys(keyIndexes, count, links, snapshot.slots, this::sendPart);
    }

    private void sendPart(int partition, int firstKeyIndex, int remainingCount) {
        openPartCount++;
        snapshot.batcher.add(new Part(partition, firstKeyIndex, remainingCount));
    }

    /** Decodes each received part in a task of its own, and then finishes the round. */
    private void decodeInBackground() {
        if (receivedParts == null) {
            finishRound();
            return;
        }
        context.executeInBackground(snapshot.batcher.getLoop()::execute, () -> {
            try {
                context.throwIfCancelled();
                decodeNextPart();
            } catch (RuntimeException e) {
                completeExceptionally(e);
            }
            decodeInBackground();
        });
    }

    private void decodeNextPart() {
        Part part = receivedParts;
        if (part == null) {
            return;
        }
        receivedParts = part.next;
        part.decodeResult();
        if (part.remainingCount > 0) {
            part.next = unfinishedParts;
            unfinishedParts = part;
        }
    }

    /** Decodes all results of a round at once, so that the steps that follow find the values in the processor's cache. */
    private void finishRound() {
        if (isDone()) {
            return;
        }
        undecodedBytes = 0;
        try {
            while (receivedParts != null) {
                decodeNextPart();
            }
            for (Part part = unfinishedParts; part != null; part = unfinishedParts) {
                unfinishedParts = part.next;
                continuePart(part);
            }
        } catch (RuntimeException e) {
            completeExceptionally(e);
            return;
        }
        finishKeys(0);
    }

    @Override
    public boolean completeExceptionally(Throwable error) {
        if (isDone()) {
            return false;
        }
        releaseMemory();
        results.discardValues();
        for (; receivedParts != null; receivedParts = receivedParts.next) {
            receivedParts.result = null;
        }
        unfinishedParts = null;
        return super.completeExceptionally(error);
    }

    private void continuePart(Part part) {
        while (receivedBytes >= MAX_EAGER_BYTES
                && part.remainingCount > 0
                && results.tryPostponeValue(part.firstKeyIndex)) {
            part.takeKeyIndex();
        }
        if (part.remainingCount > 0) {
            context.throwIfCancelled();
            sendPart(part.partition, part.firstKeyIndex, part.remainingCount);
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

        /** The part below this one on its stack. */
        private @Nullable Part next;

        private Part(int partition, int firstKeyIndex, int remainingCount) {
            this.partition = partition;
            this.firstKeyIndex = firstKeyIndex;
            this.remainingCount = remainingCount;
        }

        void writeTo(ReadBatchEncoder encoder) {
            encoder.writeRead(getTimestamp(), template, getKeyCount());
            for (int count = getKeyCount(), index = firstKeyIndex; count > 0; count--, index = links[index]) {
                if (claims == null) {
                    encoder.writeId(ids, index);
                } else {
                    encoder.writeKey(claims.get(index));
                }
            }
        }

        @Override
        int getPartition() {
            return partition;
        }

        @Override
        long getTimestamp() {
            return snapshot.getTimestamp();
        }

        @Override
        RequestContext getContext() {
            return context;
        }

        @Override
        int getCost() {
            boolean isContinuation = operation instanceof ReadOperation.Adjacency read && read.cursor() != null;
            return getKeyCount() * (isContinuation ? CONTINUATION_COST : 1);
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
                openKeyCount -= remainingCount;
            } else if (!isDone()) {
                result = newResult;
                next = receivedParts;
                receivedParts = this;
            }
            return --openPartCount == 0;
        }

        @Override
        void continueRead() {
            if ((undecodedBytes > MAX_INLINE_DECODE_BYTES && context.getWorkClass() == WorkClass.BACKGROUND)
                    || (undecodedBytes > MAX_INLINE_EDGE_BYTES
                            && operation instanceof ReadOperation.Adjacency
                            && context.isSheddable())) {
                decodeInBackground();
            } else {
                finishRound();
            }
        }

        private int getKeyCount() {
            return Math.min(remainingCount, MAX_PART_KEY_COUNT);
        }

        private int takeKeyIndex() {
            int keyIndex = firstKeyIndex;
            firstKeyIndex = links[keyIndex];
            openKeyCount--;
            remainingCount--;
            return keyIndex;
        }

        private void decodeResult() {
            ReadResult received = Objects.requireNonNull(result);
            result = null;
            if (received instanceof ReadResult.Matches matches) {
                for (int index = 0; index < matches.count() && remainingCount > 0; index++) {
                    ((VertexMatches) results).setMatch(takeKeyIndex(), matches.isMatch(index));
                }
                return;
            }
            ByteReader reader = ((ReadResult.KeyResults) received).newReader();
            while (remainingCount > 0 && reader.hasRemaining()) {
                results.readValue(takeKeyIndex(), reader);
            }
            if (reader.hasRemaining()) {
                throw new MalformedDataException("The result of partition=%d has extraBytes=%d"
                        .formatted(getPartition(), reader.getRemaining()));
            }
        }
    }
}
