package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.protocol.index.AuditMethods;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AuditTest {
    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.addNode("index1").start();
    private final Audit audit = new Audit(runtime.getLoop(), 0);

    @Test
    void endsPagesOfLargePostingsByByteCount() {
        alignAfterLargeRecords(20);

        List<Long> postingCounts = new ArrayList<>();
        for (byte[] cursor = new byte[0]; cursor != null; ) {
            AuditMethods.DigestPage page = readPage(cursor);
            postingCounts.add(page.digest().postingCount());
            cursor = page.nextCursor();
        }

        assertThat(postingCounts).containsExactly(9L, 9L, 2L);
    }

    @Test
    void endsWhenItsRecordsExceedTheByteLimit() {
        alignAfterLargeRecords(70);

        assertThatThrownBy(() -> readPage(new byte[0])).hasMessageContainingAll("RETRYABLE", "has ended");
    }

    private void alignAfterLargeRecords(long recordCount) {
        audit.setSnapshot(runtime.openStore("index").createSnapshot());
        byte[] key = IndexType.STRING.encodeKey("x".repeat(1_000_000));
        for (long position = 1; position <= recordCount; position++) {
            audit.record(0, position, new IntentRecord(0, ElementId.of(position), key, true, position));
        }
        audit.align(Map.of(0, recordCount));
    }

    private AuditMethods.DigestPage readPage(byte[] cursor) {
        return simulation.await(audit.digestPage(
                new AuditMethods.DigestRequest(new AuditMethods.AuditKey(0, 1), 0, cursor, new long[0])));
    }
}
