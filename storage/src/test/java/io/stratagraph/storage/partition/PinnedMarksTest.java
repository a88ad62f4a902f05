package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PinnedMarksTest {
    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();

    @Test
    void snapshotHasTheMarksOfItsTimestampAfterTheDropHasEnded() {
        ElementId id = cluster.allocateVertexId(0);
        client.commit(StorageClient.createVertex(id, 1));
        long beforeMark = client.getTimestamp();
        client.commit(new Mutation.MarkVertex(id, false));
        long afterMark = client.getTimestamp();
        assertThat(readMarks(beforeMark)).isEmpty();
        assertThat(readMarks(afterMark)).containsExactly(id);

        client.commit(new Mutation.DropVertex(id));
        client.commit(StorageClient.createVertex(id, 2));

        assertThat(readMarks(client.getTimestamp())).isEmpty();
        assertThat(readMarks(beforeMark)).isEmpty();
        assertThat(readMarks(afterMark)).containsExactly(id);
    }

    private List<ElementId> readMarks(long timestamp) {
        PinnedSnapshot pinned = cluster.await(
                client.submit(() -> PinnedSnapshot.pinAllPartitions(client.runtime, client.view, timestamp)));
        String node = pinned.getPreferredHolder(0);
        BackupMethods.PageRequest request =
                new BackupMethods.PageRequest(pinned.id(), 0, node, new BackupMethods.Marks(), null);
        BackupMethods.Page page = cluster.await(client.submit(() -> client.runtime
                .getRpc()
                .call(
                        client.view.getRouter().getAddress(node),
                        BackupMethods.READ_PAGE,
                        request,
                        TimeUnit.SECONDS.toNanos(5))));
        return BackupMethods.IDS_CODEC.fromBytes(page.records());
    }
}
