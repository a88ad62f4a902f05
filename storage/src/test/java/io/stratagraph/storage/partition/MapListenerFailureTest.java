package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.schema.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A storage node opens its replicas in a listener of the cluster map, so the remedy for a damaged one is in that exception. */
class MapListenerFailureTest {
    @Test
    void exitMessageIncludesTheMessageOfTheListener() {
        StorageCluster cluster = new StorageCluster(1);
        StorageClient operator = cluster.addClient();
        StorageClient observer = cluster.addClient();
        observer.node.expectFailure();
        observer.view.addListener(_ -> {
            throw new IllegalStateException("The replica is damaged");
        });
        operator.view.addListener(map -> observer.runtime.getLoop().execute(() -> observer.view.followMap(map)));

        operator.setSchema(new Schema(1, 1, List.of(), List.of()));
        cluster.simulation.runUntil(() -> !observer.node.isRunning());

        assertThat(observer.node.getFailureMessage().orElseThrow()).endsWith(": The replica is damaged");
    }
}
