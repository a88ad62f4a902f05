package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.protocol.cluster.MetadataProtocol.Grant;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampResponse;
import io.stratagraph.protocol.cluster.MetadataProtocol.Voter;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a grants timestamps in term 5. Node c is recovering, so only the response of b can confirm them. */
class TimestampClientTest {
    private static final long TERM = 5;
    private static final long INCARNATION = 7;
    private static final long ACTIVATION_INDEX = 10;
    private static final List<Voter> VOTERS = ScriptedReplicas.NAMES.stream()
            .map(name -> new Voter(name, INCARNATION, ACTIVATION_INDEX - 1))
            .toList();

    private final ScriptedReplicas replicas = new ScriptedReplicas();
    private final TimestampClient client = new TimestampClient(replicas.runtime, replicas.view);
    private TimestampResponse followerResponse =
            new TimestampResponse(TERM, INCARNATION, ACTIVATION_INDEX, null, List.of());
    private @Nullable ClusterMap grantedMap;
    private long lastTimestamp;

    TimestampClientTest() {
        replicas.registerHandler(
                MetadataProtocol.GET_TIMESTAMP,
                (name, request) -> CompletableFuture.completedFuture(
                        switch (name) {
                            case "a" -> grantTimestamp(request.floor());
                            case "b" -> followerResponse;
                            default -> new TimestampResponse(TERM, INCARNATION, 0, null, List.of());
                        }));
    }

    @Test
    void givesWaitingCallersOneTimestampAboveAllTheirFloors() {
        List<Long> timestamps = replicas.callAndWait(
                () -> Futures.collectAll(List.of(client.getTimestampAbove(100), client.getTimestampAbove(0))));

        assertThat(timestamps).containsExactly(101L, 101L);
        assertThat(client.getLeaderName()).isEqualTo("a");
    }

    @Test
    void startsAnotherRoundForACallerThatArrivesAfterTheGrant() {
        CompletableFuture<Long> first =
                Futures.callOnLoop(replicas.runtime.getLoop(), () -> client.getTimestampAbove(0));
        replicas.simulation.runUntil(() -> lastTimestamp == 1);

        assertThat(first).isNotDone();
        assertThat(replicas.callAndWait(() -> client.getTimestampAbove(0))).isEqualTo(2);
    }

    @Test
    void exitsUnderAFeatureVersionThatTheLeaderHasNotRaised() {
        grantedMap = ScriptedReplicas.MAP.withVersion(1).withFeatureVersion(FeatureVersion.VALUE_EQUALITY);
        replicas.front.expectFailure("release 0.3.0 again, run `cluster upgrade finalize`");

        CompletableFuture<Long> timestamp =
                Futures.callOnLoop(replicas.runtime.getLoop(), () -> client.getTimestampAbove(0));
        replicas.simulation.runFor(Duration.ofSeconds(1));

        assertThat(replicas.front.isRunning()).isFalse();
        assertThat(timestamp).isNotDone();
        assertThat(replicas.view.isReady()).isFalse();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({"a higher term, 6, 7, 10", "another incarnation, 5, 8, 10", "a superseded activation, 5, 7, 9"})
    void acceptsNoConfirmationWith(String defect, long term, long incarnation, long activationIndex) {
        followerResponse = new TimestampResponse(term, incarnation, activationIndex, null, List.of());

        assertThatThrownBy(() -> replicas.callAndWait(() -> client.getTimestampAbove(0)), defect)
                .hasMessageContainingAll("RETRYABLE", "no confirmed leader");
        assertThat(client.getLatestTimestamp()).isZero();
    }

    @Test
    void repeatsRoundsUntilAMajorityResponds() {
        replicas.getNode("b").pause();
        CompletableFuture<Long> timestamp =
                Futures.callOnLoop(replicas.runtime.getLoop(), () -> client.getTimestampAbove(0));
        replicas.simulation.runFor(Duration.ofSeconds(1));
        assertThat(client.hasLastRoundFailed()).isTrue();

        replicas.getNode("b").resume();

        // Node b confirms the rounds in order, so the first grant is accepted.
        assertThat(replicas.simulation.await(timestamp)).isEqualTo(1);
        assertThat(lastTimestamp).isGreaterThan(1);
        assertThat(client.hasLastRoundFailed()).isFalse();
    }

    @Test
    void repeatsRoundsWhoseCallsAreLost() {
        Cancellable loss = replicas.simulation
                .getNetwork()
                .addInterceptor(message -> message.getTarget().getName().equals("b"));
        CompletableFuture<Long> timestamp =
                Futures.callOnLoop(replicas.runtime.getLoop(), () -> client.getTimestampAbove(0));
        replicas.simulation.runFor(Duration.ofSeconds(1));
        assertThat(client.hasLastRoundFailed()).isTrue();

        loss.cancel();

        assertThat(replicas.simulation.await(timestamp)).isEqualTo(lastTimestamp);
        assertThat(client.hasLastRoundFailed()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 600, 1200})
    void acceptsResponsesThatArriveAfterTheTimeoutOfTheirRound(long latencyMillis) {
        replicas.callAndWait(() -> client.getTimestampAbove(0));
        replicas.simulation
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE.withLatency(
                        Duration.ofMillis(latencyMillis), Duration.ofMillis(latencyMillis + 1)));

        for (int count = 0; count < 3; count++) {
            long earlierTimestamp = lastTimestamp;
            CompletableFuture<Long> timestamp =
                    Futures.callOnLoop(replicas.runtime.getLoop(), () -> client.getTimestampAbove(0));
            replicas.simulation.runFor(Duration.ofMillis(2 * latencyMillis + 100));

            assertThat(timestamp).isCompletedWithValueMatching(value -> value > earlierTimestamp);
        }
    }

    /** All voters have moved, and the map has their former addresses until they register again. */
    @ParameterizedTest
    @ValueSource(longs = {1, 200, 600})
    void keepsTheAddressesThatRespondedWhenTheFirstMapIsOutdated(long latencyMillis) {
        ClusterMap outdatedMap = ClusterMap.EMPTY;
        for (String name : ScriptedReplicas.NAMES) {
            NodeAddress formerAddress =
                    replicas.simulation.addNode("former-" + name).getAddress();
            outdatedMap = outdatedMap.withNode(new NodeInfo(name, NodeRole.STORAGE, formerAddress, formerAddress, ""));
        }
        grantedMap = outdatedMap.withVersion(1);
        replicas.simulation
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE.withLatency(
                        Duration.ofMillis(latencyMillis), Duration.ofMillis(latencyMillis + 1)));

        long firstTimestamp = replicas.callAndWait(() -> client.getTimestampAbove(0));

        assertThat(replicas.view.getMap().version()).isEqualTo(1);
        assertThat(replicas.callAndWait(() -> client.getTimestampAbove(0))).isGreaterThan(firstTimestamp);
    }

    @Test
    void returnsToTheAddressesOfTheMapAfterOutdatedHints() {
        ClusterMap currentMap = ClusterMap.EMPTY;
        List<NodeInfo> outdatedHints = new ArrayList<>();
        for (String name : ScriptedReplicas.NAMES) {
            NodeAddress address = replicas.getNode(name).getAddress();
            currentMap = currentMap.withNode(new NodeInfo(name, NodeRole.STORAGE, address, address, ""));
            NodeAddress formerAddress =
                    replicas.simulation.addNode("former-" + name).getAddress();
            outdatedHints.add(new NodeInfo(name, NodeRole.STORAGE, formerAddress, formerAddress, ""));
        }
        grantedMap = currentMap.withVersion(1);
        long firstTimestamp = replicas.callAndWait(() -> client.getTimestampAbove(0));

        replicas.view.addReplicaHints(outdatedHints);

        assertThat(replicas.callAndWait(() -> client.getTimestampAbove(0))).isGreaterThan(firstTimestamp);
    }

    /** The next map is confirmed without node c, and leaves its entry unchanged. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsToTheAddressOfTheMapAfterAnOutdatedHintAndAnotherMap(boolean changesMap) {
        ClusterMap currentMap = ClusterMap.EMPTY;
        for (String name : ScriptedReplicas.NAMES) {
            NodeAddress address = replicas.getNode(name).getAddress();
            currentMap = currentMap.withNode(new NodeInfo(name, NodeRole.STORAGE, address, address, ""));
        }
        grantedMap = currentMap.withVersion(1);
        replicas.callAndWait(() -> client.getTimestampAbove(0));
        SimulatedNode former = replicas.simulation.addNode("former-c");
        former.start();
        former.pause();

        replicas.view.addReplicaHints(
                List.of(new NodeInfo("c", NodeRole.STORAGE, former.getAddress(), former.getAddress(), "")));
        grantedMap = currentMap.withVersion(changesMap ? 2 : 1);
        for (int count = 0; count < 10; count++) {
            replicas.callAndWait(() -> client.getTimestampAbove(0));
            replicas.simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(replicas.view.findAddress("c"))
                .isEqualTo(replicas.getNode("c").getAddress());
    }

    @Test
    void limitsTheCallsToAFollowerThatFallsBehind() {
        List<SimulatedMessage> heldCalls = new ArrayList<>();
        replicas.simulation
                .getNetwork()
                .addInterceptor(message -> message.getTarget().getName().equals("c") && heldCalls.add(message));
        long endNanos = replicas.runtime.getLoop().getNanos() + TimeUnit.MILLISECONDS.toNanos(500);

        while (replicas.runtime.getLoop().getNanos() - endNanos < 0) {
            replicas.callAndWait(() -> client.getTimestampAbove(0));
        }

        assertThat(lastTimestamp).isGreaterThan(30);
        assertThat(heldCalls).hasSize(8);
    }

    @Test
    void overlapsRoundsAgainAfterTheLatencyHasRisenForGood() {
        replicas.callAndWait(() -> client.getTimestampAbove(0));
        replicas.simulation
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(40), Duration.ofMillis(41)));
        replicas.simulation.runFor(Duration.ofSeconds(31));
        replicas.callAndWait(() -> client.getTimestampAbove(0));

        List<CompletableFuture<Long>> timestamps = new ArrayList<>();
        for (int count = 0; count < 2; count++) {
            timestamps.add(Futures.callOnLoop(replicas.runtime.getLoop(), () -> client.getTimestampAbove(0)));
            replicas.simulation.runFor(Duration.ofMillis(10));
        }
        replicas.simulation.runFor(Duration.ofMillis(100));

        assertThat(timestamps).allMatch(CompletableFuture::isDone);
    }

    private TimestampResponse grantTimestamp(long floor) {
        lastTimestamp = Math.max(lastTimestamp, floor) + 1;
        return new TimestampResponse(
                TERM, INCARNATION, ACTIVATION_INDEX, new Grant(lastTimestamp, VOTERS, grantedMap), List.of());
    }
}
