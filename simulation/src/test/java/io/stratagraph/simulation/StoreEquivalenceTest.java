package io.stratagraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.runtime.process.ProcessRuntime;
import io.stratagraph.runtime.process.RuntimeOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator's results carry over to production only if its store behaves as RocksDB does. */
class StoreEquivalenceTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void simulatedStoreBehavesLikeRocksDb(int prefixLength, @TempDir Path directory) {
        try (ProcessRuntime process = new ProcessRuntime(new RuntimeOptions(new byte[] {1}, null, 32 << 20))) {
            KeyValueStore real = process.createRuntime("real", directory).openStore("state", prefixLength);
            KeyValueStore simulated =
                    new Simulation(1).addNode("simulated").start().openStore("state", prefixLength);
            for (int round = 0; round < 300; round++) {
                try (KeyValueSnapshot realSnapshot = real.createSnapshot();
                        KeyValueSnapshot simulatedSnapshot = simulated.createSnapshot()) {
                    WriteBatch batch = createBatch();
                    real.write(batch);
                    simulated.write(batch);
                    if (round % 20 == 0) {
                        real.flush().join();
                    }
                    compareReads(real, simulated);
                    compareReads(realSnapshot, simulatedSnapshot);
                }
            }
        }
    }

    private WriteBatch createBatch() {
        WriteBatch batch = new WriteBatch();
        for (int i = 0; i < 10; i++) {
            int choice = random.nextInt(200);
            if (choice == 0) {
                batch.deleteRange(createKey(), createKey());
            } else if (choice < 50) {
                batch.delete(createKey());
            } else {
                batch.put(createKey(), createKey());
            }
        }
        return batch;
    }

    private void compareReads(KeyValueReader real, KeyValueReader simulated) {
        for (int i = 0; i < 20; i++) {
            byte[] from = createKey();
            byte[] to = createKey();
            byte[] target = createKey();
            boolean isInRange = Arrays.compareUnsigned(from, target) <= 0 && Arrays.compareUnsigned(target, to) < 0;
            byte[] seekKey = isInRange ? target : null;
            assertThat(simulated.get(from)).isEqualTo(real.get(from));
            assertThat(readAll(simulated.scan(from, to), seekKey)).isEqualTo(readAll(real.scan(from, to), seekKey));
            assertThat(readAll(simulated.scanReverse(from, to), seekKey))
                    .isEqualTo(readAll(real.scanReverse(from, to), seekKey));
        }
    }

    /** Reads to the end, and once more from {@code seekKey} if that is not null. */
    private static List<String> readAll(KeyValueIterator iterator, byte[] seekKey) {
        List<String> entries = new ArrayList<>();
        try (iterator) {
            for (int pass = 0; pass < (seekKey == null ? 1 : 2); pass++) {
                if (pass == 1) {
                    iterator.seek(seekKey);
                }
                while (iterator.next()) {
                    entries.add(Arrays.toString(iterator.getKey()) + Arrays.toString(iterator.getValue()));
                }
            }
        }
        return entries;
    }

    private byte[] createKey() {
        byte[] key = new byte[random.nextInt(5)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) random.nextInt(-1, 3);
        }
        return key;
    }
}
