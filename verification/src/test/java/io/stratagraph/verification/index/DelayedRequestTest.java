package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.RequestLeases;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A proxy between nodes delivers a destructive request after its command has ended. */
class DelayedRequestTest {
    private static final SchemaSpec SPEC = new SchemaSpec(List.of(Front.STRING_INDEX), List.of());

    private final IndexCluster cluster = new IndexCluster(1, new ClusterShape(4, 2, 4, 3, 2));
    private final Front front = cluster.addFront(false);

    @Test
    void delayedSchemaChangeIsNotStored() {
        runWithDelayedRequest(() -> new SchemaStore(front.view).apply(SPEC, ApplyOptions.ALLOW_DROP));

        assertThat(fetchMap().schema().indexes()).isEmpty();
    }

    @Test
    void delayedDecommissionRemovesNoNode() {
        runWithDelayedRequest(() -> front.view.decommissionNode("storage4"));

        assertThat(fetchMap().findDecommissionState("storage4")).isNull();
    }

    @Test
    void delayedSplitCreatesNoPartition() {
        runWithDelayedRequest(() ->
                ClusterOperations.splitPartition(front.view, new SplitMethods.SplitRequest(0, List.of()), () -> {}));

        assertThat(fetchMap().partitions()).hasSize(4);
    }

    @Test
    void delayedConsentResumesNoPartition() {
        List<SimulatedNode> majority = cluster.storageNodes.subList(0, 2);
        majority.forEach(SimulatedNode::crash);
        majority.forEach(SimulatedNode::wipeDisk);
        majority.forEach(cluster::startStorageNode);
        cluster.runForSeconds(10);
        List<Integer> lostPartitions = listLostPartitions();
        assertThat(lostPartitions).contains(ClusterMap.METADATA_PARTITION);

        runWithDelayedRequest(() ->
                front.view.createMajorityRecovery().poll(new MajorityRecovery.Request(List.of(), lostPartitions, 1)));

        assertThat(listLostPartitions()).isEqualTo(lostPartitions);
    }

    @Test
    void sendsNothingIfTheCommandEndsWhileTheLeaseIsRequested() {
        IndexCluster.HeldMessages leases = cluster.hold(RequestLeases.GET_LEASE, SimulatedMessage::isRequest);
        CompletableFuture<?> call = Futures.callOnLoop(
                front.getLoop(),
                () -> front.view.decommissionNode("storage4", () -> {
                    if (!leases.messages().isEmpty()) {
                        throw new IllegalStateException("disconnected");
                    }
                }));
        cluster.simulation.runFor(Duration.ofMillis(500));
        leases.release();

        assertThatThrownBy(() -> cluster.simulation.await(call)).hasMessageContaining("disconnected");
        assertThat(fetchMap().findDecommissionState("storage4")).isNull();
    }

    @Test
    void sendsARequestWithoutALeaseOnlyBeforeTheFinalization() {
        IndexCluster unfinalized = IndexCluster.startPreviousRelease();
        for (IndexCluster target : List.of(unfinalized, cluster)) {
            Front client = target.addFront(false);
            RequestLeases.Channel channel = new RequestLeases.Channel() {
                @Override
                public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request) {
                    return method.equals(RequestLeases.GET_LEASE)
                            ? CompletableFuture.failedFuture(RpcException.createNoHandler(method.id()))
                            : client.view.callMetadataLeader(method, request);
                }
            };

            boolean isStored = client.run(() -> client.view
                    .getLeases()
                    .callWithLease(
                            channel,
                            MetadataProtocol.SET_SCHEMA,
                            SPEC.applyTo(client.view.getMap().schema()),
                            () -> {})
                    .exceptionally(_ -> false));

            assertThat(isStored).isEqualTo(client.view.getMap().featureVersion() != FeatureVersion.LATEST);
        }
    }

    private void runWithDelayedRequest(Supplier<CompletableFuture<?>> command) {
        IndexCluster.HeldMessages requests = cluster.hold(RequestLeases.CALL, SimulatedMessage::isRequest);
        front.run(() -> command.get().handle((_, _) -> true));
        assertThat(requests.messages()).isNotEmpty();
        requests.release();
        cluster.runForSeconds(10);
    }

    private List<Integer> listLostPartitions() {
        return front.run(() -> front.view.createMajorityRecovery().findOutages())
                .listLostPartitions();
    }

    private ClusterMap fetchMap() {
        front.run(front.view::getTimestamp);
        return front.view.getMap();
    }
}
