package io.stratagraph.index;

import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import java.util.Arrays;

/** Converts the state store of an index node from format 1, whose checkpoints have no recovery epochs. */
final class StoreMigration {
    private static final byte[] FORMAT_1 = {1};
    private static final byte[] FORMAT_2 = {2};

    private StoreMigration() {}

    /** Writes one atomic batch, or nothing if {@code store} has another format. */
    static void migrateFormat1(KeyValueStore store) {
        if (!Arrays.equals(store.get(StoreKeys.getFormatKey()), FORMAT_1)) {
            return;
        }
        WriteBatch batch = new WriteBatch().put(StoreKeys.getFormatKey(), FORMAT_2);
        KeyRange checkpoints = StoreKeys.getCheckpointRange();
        try (KeyValueIterator iterator = store.scan(checkpoints.from(), checkpoints.to())) {
            while (iterator.next()) {
                batch.put(iterator.getKey(), Checkpoint.CODEC.toBytes(Checkpoint.decodeFormat1(iterator.getValue())));
            }
        }
        store.write(batch);
    }
}
