package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.SimulatedNode;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The health, the state and {@code CAN STOP} of index nodes, while {@code index1} cannot serve searches. */
class IndexReadinessTest {
    private static final int VERTEX_COUNT = 1000;

    private final IndexCluster cluster = new IndexCluster(2, 1, 1);
    private final SimulatedNode replica = cluster.indexNodes.getFirst();
    private final Front front = cluster.addFront(false);

    @BeforeEach
    void createVertices() {
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(VERTEX_COUNT, id -> "initial" + id);
        cluster.runForSeconds(2);
        assertReadiness(true);
    }

    @Test
    void replicaIsNotReadyWhileItsPullsFail() {
        IndexCluster.HeldMessages pulls =
                cluster.hold(IndexMethods.PULL, message -> message.getTarget().equals(replica));
        assertSearchesSucceedForSeconds(5);
        assertReadiness(false);

        pulls.release();
        cluster.runForSeconds(2);
        assertReadiness(true);
    }

    @Test
    void replicaIsNotReadyWhileItDrainsABacklog() {
        replica.pause();
        for (int round = 0; round < 14; round++) {
            front.setAll(VERTEX_COUNT, "x".repeat(100) + round);
        }
        Cancellable delay = cluster.simulation.getNetwork().addInterceptor(message -> {
            boolean isDelayed = message.getMethod().id() == IndexMethods.PULL.id()
                    && message.getMethod().workClass() == WorkClass.BACKGROUND
                    && message.getTarget().equals(replica);
            if (isDelayed) {
                cluster.simulation.schedule(Duration.ofMillis(800).toNanos(), message::deliver);
            }
            return isDelayed;
        });
        replica.resume();
        assertSearchesSucceedForSeconds(2);
        assertReadiness(false);
        assertThat(getStatus().attention()).singleElement().asString().matches("index1 is \\d+ index updates behind.*");

        delay.cancel();
        cluster.runForSeconds(3);
        assertReadiness(true);
    }

    @Test
    void replicaIsNotReadyWhileItsReadsWaitForTheDisk() {
        CompletableFuture<Void> diskRecovery = new CompletableFuture<>();
        replica.kill();
        cluster.startIndexNode(replica, runtime -> delayReads(runtime, diskRecovery));
        cluster.waitUntilReady();
        assertSearchesSucceedForSeconds(5);
        assertNotReadyUntilDiskRecovers(diskRecovery);
    }

    @Test
    void replicaIsNotReadyWhileItsDiskBlocksReadsAndNoSearchArrives() {
        CompletableFuture<Void> diskRecovery = new CompletableFuture<>();
        replica.kill();
        cluster.startIndexNode(
                replica,
                runtime -> wrapStores(
                        runtime,
                        store -> createProxy(
                                KeyValueStore.class,
                                (_, method, arguments) -> method.getName().equals("probeDisk")
                                        ? diskRecovery
                                        : method.invoke(store, arguments))));
        cluster.waitUntilReady();
        cluster.runForSeconds(12);
        assertNotReadyUntilDiskRecovers(diskRecovery);
    }

    @Test
    void replicaStaysReadyThroughAFailoverOfItsPartition() {
        cluster.getLeader(0).pause();
        for (int sample = 0; sample < 100; sample++) {
            cluster.simulation.runFor(Duration.ofMillis(50));
            assertThat(isHealthy()).isTrue();
        }
    }

    private void assertNotReadyUntilDiskRecovers(CompletableFuture<Void> diskRecovery) {
        assertReadiness(false);
        assertThat(getStatus().attention())
                .singleElement()
                .asString()
                .contains("index1", "waited for this node's disk");

        callOnReplica(() -> diskRecovery.complete(null));
        cluster.runForSeconds(2);
        assertReadiness(true);
    }

    private void assertSearchesSucceedForSeconds(int seconds) {
        for (long id = 0; id < 10L * seconds; id++) {
            front.set(id, "changed" + id);
            assertThat(front.find("changed" + id)).containsExactly(id);
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }

    private void assertReadiness(boolean expected) {
        StatusReport status = getStatus();
        assertThat(getNode(status, "index1").state()).isEqualTo(expected ? "ready" : "starting");
        assertThat(getNode(status, "index1").canStop()).isTrue();
        assertThat(getNode(status, "index2").canStop()).isEqualTo(expected);
        assertThat(isHealthy()).isEqualTo(expected);
    }

    private boolean isHealthy() {
        return callOnReplica(cluster.getIndexProcess(replica)::findHealthProblem)
                .isEmpty();
    }

    private <T> T callOnReplica(Supplier<T> supplier) {
        return cluster.simulation.await(CompletableFuture.supplyAsync(
                supplier, cluster.getRuntime(replica.getName()).getLoop()));
    }

    private StatusReport getStatus() {
        return front.run(() -> ClusterOperations.getStatus(front.view));
    }

    private static StatusReport.Node getNode(StatusReport status, String name) {
        return status.nodes().stream()
                .filter(node -> node.name().equals(name))
                .findAny()
                .orElseThrow();
    }

    /** Returns {@code runtime} with stores whose asynchronous reads start only after {@code diskRecovery}. */
    private static NodeRuntime delayReads(NodeRuntime runtime, CompletableFuture<Void> diskRecovery) {
        return wrapStores(runtime, store -> delayReads(store, diskRecovery));
    }

    private static NodeRuntime wrapStores(NodeRuntime runtime, UnaryOperator<KeyValueStore> wrapper) {
        return createProxy(NodeRuntime.class, (_, method, arguments) -> {
            Object result = method.invoke(runtime, arguments);
            return result instanceof KeyValueStore store ? wrapper.apply(store) : result;
        });
    }

    private static KeyValueStore delayReads(KeyValueStore store, CompletableFuture<Void> diskRecovery) {
        return createProxy(
                KeyValueStore.class,
                (_, method, arguments) -> method.getName().equals("readAsync")
                        ? diskRecovery.thenCompose(_ -> store.readAsync((Callable<?>) arguments[0]))
                        : method.invoke(store, arguments));
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
