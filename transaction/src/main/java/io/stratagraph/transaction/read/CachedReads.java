package io.stratagraph.transaction.read;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.runtime.work.RequestContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the reads of one lane from memory where it can. */
public interface CachedReads {
    /**
     * One read of rows, or of the first pages of lists.
     *
     * @param operation the read, without keys
     * @param valueDecoder decodes the value of one id from the bytes that a storage node would return. It must not keep the reader's array
     * @param storageReader reads some of {@code ids} from storage
     */
    record Read<V extends @Nullable Object>(
            List<ElementId> ids,
            ReadOperation operation,
            long timestamp,
            SlotTable slots,
            RequestContext context,
            BiFunction<ByteReader, ElementId, V> valueDecoder,
            Function<List<ElementId>, CompletableFuture<List<V>>> storageReader) {}

    /** Returns one value for each id of {@code read}, in their order. The future may be complete. */
    <V extends @Nullable Object> CompletableFuture<List<V>> read(Read<V> read);
}
