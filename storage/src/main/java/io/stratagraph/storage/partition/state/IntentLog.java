package io.stratagraph.storage.partition.state;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.List;

/**
 * The intent records of a partition. Only those of the last two segments are objects, because a young collection pauses the node
 * for as long as it copies live objects.
 *
 * <p>Composite indexes make the records of an entry up to hundreds of times as large as the entry and its rows. A <b>step</b>, which applies
 * an entry or a slice of one, therefore spills them on the loop once they exceed {@link #MAX_STEP_BYTES}, so no entry can exhaust the heap.
 */
public final class IntentLog extends SequencedLog<IntentRecord> {
    static final Codec<List<IntentRecord>> SEGMENT_CODEC = Codecs.forList(Codecs.forType(IntentRecord.class));

    static final int MAX_STEP_BYTES = 16 << 20;

    private static final RecordFormat<IntentRecord> FORMAT = new RecordFormat<>(
            "intent",
            Section.INTENTS,
            SEGMENT_CODEC,
            new IntentRecord(0, ElementId.of(0), new byte[0], false, 0),
            IntentRecord::estimateByteCount,
            records -> {
                PackedIntents packed = PackedIntents.packRecords(records);
                return new RecordFormat.Packed<>(packed.getByteCount(), packed::listRecords);
            });

    private final long maxRecordCount;
    private long bytesSinceTrim;

    /** The memory of the segments that the current step has filled since its last spill. */
    private long stepBytes;

    IntentLog(PartitionKeys keys, KeyValueStore store, long maxRecordCount, long trimmedPosition, long end) {
        super(FORMAT, keys, store, trimmedPosition, end);
        this.maxRecordCount = maxRecordCount;
    }

    @Override
    void append(IntentRecord record) {
        long previousBytes = getUnwrittenBytes();
        super.append(record);
        stepBytes += getUnwrittenBytes() - previousBytes;
        bytesSinceTrim += record.estimateByteCount();
        super.trim(getAppendedEnd() - maxRecordCount);
        if (stepBytes > MAX_STEP_BYTES) {
            Spill spill = captureSpill();
            spill.write().run();
            spill.onWritten().run();
            beginStep();
        }
    }

    void beginStep() {
        stepBytes = 0;
    }

    /** Returns about the size of the records that were appended since the log was loaded or last trimmed. */
    public long getBytesSinceTrim() {
        return bytesSinceTrim;
    }

    @Override
    void trim(long position) {
        bytesSinceTrim = 0;
        super.trim(position);
    }
}
