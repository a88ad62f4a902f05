package io.stratagraph.storage.partition.state;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * How a {@link SequencedLog} holds records of one type.
 *
 * @param name names the records in an error message
 * @param erasedRecord stands for a trimmed record in a chunk that is kept, so that an idle partition keeps no deleted value. It is never served
 * @param packer converts the immutable records of a segment to its form in memory
 */
record RecordFormat<T>(
        String name,
        Section section,
        Codec<List<T>> segmentCodec,
        T erasedRecord,
        ToLongFunction<T> sizeEstimator,
        Function<List<T>, Packed<T>> packer) {
    /** Records that take {@code byteCount} of memory. Any thread may call {@code unpacker}. */
    record Packed<T>(long byteCount, Supplier<List<T>> unpacker) {}

    long estimateByteCount(T record) {
        return sizeEstimator.applyAsLong(record);
    }
}
