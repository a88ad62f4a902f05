package io.stratagraph.storage.partition.state;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.IntentRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Intent records in memory. Consecutive ones that differ only in their key share the other fields, so the words of a text take
 * about as much as the text, however long its vertex id is. Any thread may read them.
 */
final class PackedIntents {
    private static final Codec<IntentRecord> RECORD_CODEC = Codecs.forType(IntentRecord.class);

    private final ByteWriter bytes;
    private @Nullable IntentRecord lastRecord;

    private PackedIntents(ByteWriter bytes) {
        this.bytes = bytes;
    }

    /** Returns {@code records} without spare capacity. */
    static PackedIntents packRecords(List<IntentRecord> records) {
        PackedIntents packed = new PackedIntents(new ByteWriter());
        records.forEach(packed::addRecord);
        ByteWriter trimmed = new ByteWriter(packed.getByteCount());
        trimmed.writeRaw(packed.bytes.getBuffer(), 0, packed.getByteCount());
        return new PackedIntents(trimmed);
    }

    private void addRecord(IntentRecord record) {
        boolean sharesFields = lastRecord != null
                && lastRecord.indexId() == record.indexId()
                && lastRecord.live() == record.live()
                && lastRecord.timestamp() == record.timestamp()
                && lastRecord.vertexId().equals(record.vertexId());
        bytes.writeBoolean(sharesFields);
        if (sharesFields) {
            bytes.writeBytes(record.key());
        } else {
            RECORD_CODEC.encode(bytes, record);
        }
        lastRecord = record;
    }

    List<IntentRecord> listRecords() {
        List<IntentRecord> records = new ArrayList<>();
        IntentRecord record = null;
        for (ByteReader reader = new ByteReader(bytes.getBuffer(), 0, bytes.getSize()); reader.hasRemaining(); ) {
            record = reader.readBoolean() && record != null
                    ? new IntentRecord(
                            record.indexId(), record.vertexId(), reader.readBytes(), record.live(), record.timestamp())
                    : RECORD_CODEC.decode(reader);
            records.add(record);
        }
        return records;
    }

    int getByteCount() {
        return bytes.getSize();
    }
}
