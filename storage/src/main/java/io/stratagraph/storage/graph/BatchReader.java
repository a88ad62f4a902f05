package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadBatchDecoder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import java.util.function.Function;

/** Answers the reads of one {@link ReadBatch} at a time, from the request's bytes to the response's. */
public final class BatchReader {
    private final VersionedStore store;
    private final NameDictionary names;
    private final ReadBatchDecoder<KeyReader> batch;
    private final ProbedGroups groups;

    /** The size of the dictionary for which the decoder's templates were compiled. */
    private int compiledNameCount;

    BatchReader(
            VersionedStore store,
            GroupCache cache,
            KeyLayout layout,
            NameDictionary names,
            Function<ReadOperation, KeyReader> compiler) {
        this.store = store;
        this.names = names;
        this.batch = new ReadBatchDecoder<>(compiler);
        this.groups = new ProbedGroups(batch, store, cache, layout);
    }

    /** Makes {@code reads} the current batch, until the next commit or the next {@link GraphStore#read}. */
    public ReadBatchDecoder<?> openBatch(byte[] reads) {
        if (compiledNameCount != names.getSize()) {
            compiledNameCount = names.getSize();
            batch.forgetTemplates();
        }
        batch.decodeReads(reads);
        groups.probeBatch();
        return batch;
    }

    /** Returns whether all groups of {@code read} are probably cached. */
    public boolean isCached(int read) {
        boolean isCached = true;
        for (int key = batch.getFirstKey(read); key < batch.getFirstKey(read + 1); key++) {
            isCached &= groups.isProbablyCached(key);
        }
        return isCached;
    }

    /** Appends the bytes of the {@link ReadResult.Answers} of {@code read}. Fails as {@link GraphStore#read} does. */
    public void writeAnswers(int read, ByteWriter output) {
        long timestamp = batch.getTimestamp(read);
        store.checkReadable(timestamp);
        batch.getCompiledTemplate(read)
                .writeAnswers(groups, batch.getFirstKey(read), batch.getFirstKey(read + 1), timestamp, output);
    }

    ReadResult.Answers readAlone(ReadOperation operation, long timestamp) {
        openBatch(ReadBatch.encodeRead(operation, timestamp));
        ByteWriter output = new ByteWriter();
        writeAnswers(0, output);
        return new ReadResult.Answers(output.getBuffer(), 0, output.getSize());
    }
}
