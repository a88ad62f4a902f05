package io.stratagraph.storage.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.Version;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.simulation.Simulation;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FeedLogTest {
    private final FeedLog log = FeedLog.load(
            new PartitionKeys(3), new Simulation(1).addNode("storage").start().openStore("state"));

    /** The write-back runs on another thread while the loop goes on appending. */
    @Test
    void aCapturedWriteIsIndependentOfLaterCommits() {
        log.turnOn(0);
        appendCommit(1);
        Consumer<WriteBatch> write = log.captureChanges();
        WriteBatch before = new WriteBatch();
        write.accept(before);
        appendCommit(2);
        WriteBatch after = new WriteBatch();
        write.accept(after);

        assertThat(after.toByteArray()).isEqualTo(before.toByteArray());
    }

    private void appendCommit(long timestamp) {
        log.appendCommit(
                new Version(timestamp, 1),
                timestamp - 1,
                new PrepareRecord(new TransactionKey(1, 0), 0, 1, 0, new int[] {3}, new byte[10], new byte[0]));
    }
}
