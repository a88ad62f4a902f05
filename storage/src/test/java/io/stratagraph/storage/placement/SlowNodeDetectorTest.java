package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.runtime.NodeAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowNodeDetectorTest {
    private static final NodeAddress ADDRESS = new NodeAddress("node", 1);

    private List<String> names = List.of("a", "b", "c", "d");

    private final SlowNodeDetector detector = new SlowNodeDetector();
    private ClusterMap map = ClusterMap.EMPTY;

    SlowNodeDetectorTest() {
        names.forEach(name -> map = map.withNode(new NodeInfo(name, NodeRole.STORAGE, ADDRESS, ADDRESS, "")));
    }

    @Test
    void ignoresShortDelays() {
        for (int round = 0; round < 10; round++) {
            assertThat(runForSeconds(3, "a")).isEmpty();
            runForSeconds(1);
        }
    }

    @Test
    void detectsDelayDespiteSomeNormalSamples() {
        Map<String, SlowNodeDetector.Sample> samples = new HashMap<>();
        for (int tick = 1; tick <= 32; tick++) {
            names.forEach(name -> samples.put(name, new SlowNodeDetector.Sample(10, 0, 0, 0)));
            samples.put("a", new SlowNodeDetector.Sample(tick % 8 == 0 ? 10 : 70, 0, 0, 0));
            map = map.withSlowNodes(detector.updateSlowNodes(map, samples));
        }

        assertThat(map.slowNodes()).containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource({"500, true", "1000, false", "3000, false"})
    void takesQueueForSlownessOnlyOnNodeWithFewRequests(long requestRate, boolean isSlow) {
        Map<String, SlowNodeDetector.Sample> samples = new HashMap<>();
        names.forEach(name -> samples.put(name, new SlowNodeDetector.Sample(1, 0, 2, 1000)));
        samples.put("a", new SlowNodeDetector.Sample(1, 0, 300, requestRate));
        for (int tick = 0; tick < 40; tick++) {
            map = map.withSlowNodes(detector.updateSlowNodes(map, samples));
        }

        assertThat(map.slowNodes().contains("a")).isEqualTo(isSlow);
    }

    @ParameterizedTest
    @CsvSource({"true, 29, 3700, false", "false, 29, 3700, true", "true, 0, 3700, true", "true, 29, 100, true"})
    void ignoresTheQueueOfABusyNodeInItsRoundTripDuringASplit(
            boolean isSplitting, long queueMillis, long requestRate, boolean isSlow) {
        placePartitionOnThreeOfFiveNodes();
        if (isSplitting) {
            map = SplitRules.beginSplit(
                    map,
                    0,
                    new SplitPlanner(map, names)
                            .placeTargets(0, map.slots().getRange(0).divideEvenly(2), false));
        }
        Map<String, SlowNodeDetector.Sample> samples = new HashMap<>();
        names.forEach(name -> samples.put(name, new SlowNodeDetector.Sample(5, 0, 0, 100)));
        samples.put("a", new SlowNodeDetector.Sample(41, 0, queueMillis, requestRate));
        for (int tick = 0; tick < 40; tick++) {
            map = map.withSlowNodes(detector.updateSlowNodes(map, samples));
        }

        assertThat(map.slowNodes().contains("a")).isEqualTo(isSlow);
    }

    @ParameterizedTest
    @CsvSource({"b, b, false", "a, b, true", "e, e, true"})
    void ignoresDelayThatFollowsAPartition(String firstName, String secondName, boolean isSlow) {
        placePartitionOnThreeOfFiveNodes();
        runForSeconds(5, "a");

        assertThat(runForSeconds(10, firstName, secondName).contains(secondName))
                .isEqualTo(isSlow);
    }

    @Test
    void detectsALaterDelayBesideANodeThatIsNormalAgain() {
        placePartitionOnThreeOfFiveNodes();
        runForSeconds(5, "a");
        runForSeconds(10);

        assertThat(runForSeconds(4, "b")).containsExactly("a", "b");
    }

    @Test
    void detectsADelayBesideANodeThatAnEarlierLeaderMarked() {
        placePartitionOnThreeOfFiveNodes();
        map = map.withSlowNodes(List.of("a"));

        assertThat(runForSeconds(4, "b")).containsExactly("a", "b");
    }

    @Test
    void marksOnlyAMinority() {
        assertThat(runForSeconds(10, "a", "b", "c")).isEmpty();
        assertThat(runForSeconds(10, "a", "b")).containsExactly("a");
    }

    @Test
    void doublesTheRecoveryTimeAtARecurrence() {
        for (int recoverySeconds : List.of(30, 60, 120)) {
            assertThat(runForSeconds(5, "a")).containsExactly("a");
            assertThat(runForSeconds(recoverySeconds - 1)).containsExactly("a");
            assertThat(runForSeconds(1)).isEmpty();
        }
    }

    private void placePartitionOnThreeOfFiveNodes() {
        names = List.of("a", "b", "c", "d", "e");
        List<String> replicas = List.of("a", "b", "c");
        map = map.withNode(new NodeInfo("e", NodeRole.STORAGE, ADDRESS, ADDRESS, ""))
                .withSlots(SlotTable.divideEvenly(1))
                .withPlacements(
                        map.metadata(), List.of(new PartitionPlacement(0, replicas, replicas, List.of())), List.of());
    }

    private List<String> runForSeconds(int seconds, String... delayedNames) {
        Map<String, SlowNodeDetector.Sample> samples = names.stream()
                .collect(Collectors.toMap(
                        name -> name,
                        name -> new SlowNodeDetector.Sample(
                                List.of(delayedNames).contains(name) ? 70 : 10, 0, 0, 0)));
        for (long tick = Duration.ofSeconds(seconds).dividedBy(PlacementController.TICK); tick > 0; tick--) {
            map = map.withSlowNodes(detector.updateSlowNodes(map, samples));
        }
        return map.slowNodes();
    }
}
