package io.stratagraph.protocol.storage;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.Slots;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.graph.ClaimKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Locates the reads and keys of one {@link ReadBatch} at a time, and creates no object for either. The keys of all
 * reads are numbered consecutively. Not thread-safe.
 *
 * @param <T> what the caller compiles a template to; the results for the short templates seen last are kept
 */
public final class ReadBatchDecoder<T> {
    private static final int INITIAL_CAPACITY = 64;

    private record Template<T>(byte[] bytes, ReadOperation operation, T compiled) {}

    private final Function<ReadOperation, T> compiler;
    private final CRC32C checksum = new CRC32C();
    private final TemplateCache<Integer, Template<T>> templatesByChecksum = new TemplateCache<>();
    private byte[] bytes = new byte[0];
    private final List<Template<T>> templates = new ArrayList<>();
    private long[] timestamps = new long[INITIAL_CAPACITY];

    /** Read {@code i} has the keys from {@code firstKeys[i]} to {@code firstKeys[i + 1] - 1}. */
    private int[] firstKeys = new int[INITIAL_CAPACITY + 1];

    private int[] keyOffsets = new int[INITIAL_CAPACITY];
    private int[] keyLengths = new int[INITIAL_CAPACITY];
    private int[] keyHashes = new int[INITIAL_CAPACITY];
    private int lowestSlot;
    private int highestSlot;

    public ReadBatchDecoder(Function<ReadOperation, T> compiler) {
        this.compiler = compiler;
    }

    /** Replaces the current batch by the one with {@code reads}. */
    public void decodeReads(byte[] reads) {
        bytes = reads;
        lowestSlot = Slots.SLOT_COUNT;
        highestSlot = -1;
        templates.clear();
        int key = 0;
        for (ByteReader reader = new ByteReader(reads); reader.hasRemaining(); ) {
            int distance = reader.readVarInt();
            long timestamp = distance == ReadBatch.LITERAL ? reader.readLong() : timestamps[findEarlierRead(distance)];
            distance = reader.readVarInt();
            Template<T> template =
                    distance == ReadBatch.LITERAL ? readTemplate(reader) : templates.get(findEarlierRead(distance));
            int endKey = key + reader.readCount();
            addRead(timestamp, template, endKey);
            boolean hasClaims = template.operation instanceof ReadOperation.Claims;
            for (; key < endKey; key++) {
                keyOffsets[key] = reader.getPosition();
                long hash = hasClaims ? ClaimKey.CODEC.decode(reader).getHash() : ElementId.readHash(reader);
                keyHashes[key] = (int) hash;
                lowestSlot = Math.min(lowestSlot, Slots.getSlot(hash));
                highestSlot = Math.max(highestSlot, Slots.getSlot(hash));
                keyLengths[key] = reader.getPosition() - keyOffsets[key];
            }
        }
    }

    /** Compiles every template again when it is next used. */
    public void forgetTemplates() {
        templatesByChecksum.clear();
    }

    /** Returns whether all keys are in {@code ownedSlots}. */
    public boolean isServedBy(SlotRange ownedSlots) {
        return lowestSlot >= ownedSlots.start() && highestSlot < ownedSlots.end();
    }

    public int getReadCount() {
        return templates.size();
    }

    public long getTimestamp(int read) {
        return timestamps[read];
    }

    /** Returns whether each result of {@code read} is one byte that says whether the vertex matches. */
    public boolean isFilter(int read) {
        return templates.get(read).operation instanceof ReadOperation.Vertices vertices
                && !vertices.query().returnsRecord();
    }

    /** Returns {@code read} without its keys. */
    public ReadOperation getTemplate(int read) {
        return templates.get(read).operation;
    }

    public T getCompiledTemplate(int read) {
        return templates.get(read).compiled;
    }

    /** Returns the number of the first key of {@code read}, or the count of all keys for {@link #getReadCount}. */
    public int getFirstKey(int read) {
        return firstKeys[read];
    }

    /** Returns the array that holds the encoded keys. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getKeyOffset(int key) {
        return keyOffsets[key];
    }

    public int getKeyLength(int key) {
        return keyLengths[key];
    }

    /** Returns the hash code of the {@link ElementId} or {@link ClaimKey}. */
    public int getKeyHash(int key) {
        return keyHashes[key];
    }

    public ReadOperation createOperation(int read) {
        return createOperation(read, firstKeys[read], firstKeys[read + 1]);
    }

    /** Returns {@code read} with only its keys from {@code firstKey} to {@code endKey - 1}. */
    public ReadOperation createOperation(int read, int firstKey, int endKey) {
        ReadOperation template = templates.get(read).operation;
        Codec<?> codec = template instanceof ReadOperation.Claims ? ClaimKey.CODEC : ElementId.CODEC;
        List<Object> keys = new ArrayList<>(endKey - firstKey);
        for (int key = firstKey; key < endKey; key++) {
            keys.add(codec.decode(new ByteReader(bytes, keyOffsets[key], keyLengths[key])));
        }
        return template.withKeys(keys);
    }

    private int findEarlierRead(int distance) {
        if (distance < 0 || distance > templates.size()) {
            throw new MalformedDataException(
                    "The read at index=%d refers to one at distance=%d".formatted(templates.size(), distance));
        }
        return templates.size() - distance;
    }

    private void addRead(long timestamp, Template<T> template, int endKey) {
        int read = templates.size();
        if (read == timestamps.length) {
            timestamps = Arrays.copyOf(timestamps, 2 * read);
            firstKeys = Arrays.copyOf(firstKeys, 2 * read + 1);
        }
        if (endKey > keyOffsets.length) {
            keyOffsets = Arrays.copyOf(keyOffsets, 2 * endKey);
            keyLengths = Arrays.copyOf(keyLengths, 2 * endKey);
            keyHashes = Arrays.copyOf(keyHashes, 2 * endKey);
        }
        templates.add(template);
        timestamps[read] = timestamp;
        firstKeys[read + 1] = endKey;
    }

    private Template<T> readTemplate(ByteReader reader) {
        int length = reader.readVarInt();
        int start = reader.skip(length);
        checksum.reset();
        checksum.update(bytes, start, length);
        Integer key = (int) checksum.getValue();
        Template<T> known = templatesByChecksum.find(key);
        if (known != null && Arrays.equals(known.bytes, 0, known.bytes.length, bytes, start, start + length)) {
            return known;
        }
        byte[] encoded = Arrays.copyOfRange(bytes, start, start + length);
        ReadOperation operation = ReadBatch.OPERATION_CODEC.fromBytes(encoded);
        Template<T> template = new Template<>(encoded, operation, compiler.apply(operation));
        templatesByChecksum.put(key, template, length);
        return template;
    }
}
