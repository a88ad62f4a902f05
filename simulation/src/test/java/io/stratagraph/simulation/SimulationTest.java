package io.stratagraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.runtime.DiskFile;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.WriteBatch;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final RpcMethod<String, String> ECHO = new RpcMethod<>(
            1,
            "echo",
            Codec.of(ByteWriter::writeString, ByteReader::readString),
            Codec.of(ByteWriter::writeString, ByteReader::readString));
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode server = simulation.addNode("server");
    private final SimulatedNode client = simulation.addNode("client");
    private final NodeRuntime clientRuntime = client.start();

    @Test
    void reportsWhatTheCallerMayConclude() {
        assertFailsAs(RpcException.Kind.NOT_SENT, callEcho());
        server.start().getRpc().register(ECHO, (peer, request) -> new CompletableFuture<>());
        assertFailsAs(RpcException.Kind.TIMEOUT, callEcho());
        CompletableFuture<String> call = callEcho();
        server.kill();
        assertFailsAs(RpcException.Kind.CONNECTION_LOST, call);
        server.crash();
        assertFailsAs(RpcException.Kind.TIMEOUT, callEcho());
        startEcho(server);
        assertThat(simulation.await(callEcho())).isEqualTo("request");
    }

    @Test
    void pausedNodeRespondsAfterResuming() {
        startEcho(server);
        server.pause();
        CompletableFuture<String> call = callEcho();
        simulation.runFor(Duration.ofMillis(500));
        assertThat(call).isNotDone();
        server.resume();
        assertThat(simulation.await(call)).isEqualTo("request");
    }

    @Test
    void unexpectedHandlerExceptionFailsTheRunWithItsSeed() {
        server.start().getRpc().register(ECHO, (peer, request) -> {
            throw new IllegalStateException("defect");
        });
        assertThatThrownBy(() -> simulation.await(callEcho()))
                .isInstanceOf(SimulationFailure.class)
                .hasMessageContainingAll("seed=1", "defect");
    }

    @Test
    void clockJumpFiresTimersEarly() {
        CompletableFuture<Void> timer = clientRuntime.getLoop().delay(TimeUnit.SECONDS.toNanos(30));
        client.adjustClock(Duration.ofSeconds(29), 2);
        simulation.runFor(Duration.ofMillis(499));
        assertThat(timer).isNotDone();
        simulation.runFor(Duration.ofMillis(2));
        assertThat(timer).isCompleted();
    }

    @Test
    void powerLossKeepsSyncedBytesAndSometimesLosesOthers() {
        Set<Long> sizes = new HashSet<>();
        for (int round = 0; round < 50; round++) {
            server.wipeDisk();
            DiskFile file = server.start().getDisk().open("log");
            file.write(0, new byte[] {7}, 0, 1);
            simulation.await(file.sync());
            file.write(1, new byte[2047], 0, 2047);
            server.crash();
            file = server.start().getDisk().open("log");
            byte[] first = new byte[1];
            file.read(0, first, 0, 1);
            assertThat(first).containsExactly(7);
            sizes.add(file.getSize());
            server.kill();
        }
        assertThat(sizes).contains(1L, 2048L).hasSizeGreaterThan(2);
    }

    @Test
    void storeKeepsFlushedBatchesAndAPrefixOfTheRest() {
        Set<Integer> keptCounts = new HashSet<>();
        for (int round = 0; round < 50; round++) {
            server.wipeDisk();
            KeyValueStore store = server.start().openStore("state");
            for (byte key = 0; key < 6; key++) {
                store.write(new WriteBatch().put(new byte[] {key}, new byte[0]));
                if (key == 2) {
                    simulation.await(store.flush());
                }
            }
            server.kill();
            int keptCount = 0;
            try (KeyValueIterator keys = server.start().openStore("state").scan(new byte[0], new byte[] {9})) {
                while (keys.next()) {
                    assertThat(keys.getKey()).containsExactly(keptCount++);
                }
            }
            keptCounts.add(keptCount);
            server.kill();
        }
        assertThat(keptCounts).containsExactlyInAnyOrder(3, 4, 5, 6);
    }

    @Test
    void seedDeterminesTheDigest() {
        assertThat(runLossyEchoes(5)).isEqualTo(runLossyEchoes(5)).isNotEqualTo(runLossyEchoes(6));
    }

    private static long runLossyEchoes(long seed) {
        Simulation simulation = new Simulation(seed);
        SimulatedNode server = simulation.addNode("server");
        startEcho(server);
        simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withFaults(0.2, 0.2, 0.2));
        Rpc rpc = simulation.addNode("client").start().getRpc();
        for (int i = 0; i < 100; i++) {
            rpc.call(server.getAddress(), ECHO, "request " + i, TIMEOUT_NANOS);
        }
        simulation.runFor(Duration.ofSeconds(2));
        return simulation.getDigest();
    }

    private static void startEcho(SimulatedNode node) {
        node.start().getRpc().register(ECHO, (peer, request) -> CompletableFuture.completedFuture(request));
    }

    private CompletableFuture<String> callEcho() {
        return clientRuntime.getRpc().call(server.getAddress(), ECHO, "request", TIMEOUT_NANOS);
    }

    private void assertFailsAs(RpcException.Kind kind, CompletableFuture<String> call) {
        assertThatThrownBy(() -> simulation.await(call))
                .isInstanceOfSatisfying(
                        RpcException.class, error -> assertThat(error.getKind()).isEqualTo(kind));
    }
}
