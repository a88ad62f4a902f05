package io.stratagraph.storage.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SlowNodeDetectorTest {
    private static final NodeAddress ADDRESS = new NodeAddress("node", 1);
    private static final List<String> NAMES = List.of("a", "b", "c", "d");

    private final SlowNodeDetector detector = new SlowNodeDetector();
    private ClusterMap map = ClusterMap.EMPTY;

    SlowNodeDetectorTest() {
        NAMES.forEach(name -> map = map.withNode(new NodeInfo(name, NodeRole.STORAGE, ADDRESS, ADDRESS, "")));
    }

    @Test
    void ignoresShortDelays() {
        for (int round = 0; round < 10; round++) {
            assertThat(runForSeconds(3, "a")).isEmpty();
            runForSeconds(1);
        }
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

    private List<String> runForSeconds(int seconds, String... delayedNames) {
        Map<String, SlowNodeDetector.Latency> latencies = NAMES.stream()
                .collect(Collectors.toMap(
                        name -> name,
                        name -> new SlowNodeDetector.Latency(
                                List.of(delayedNames).contains(name) ? 70 : 10, 0)));
        for (long tick = Duration.ofSeconds(seconds).dividedBy(PlacementController.TICK); tick > 0; tick--) {
            map = map.withSlowNodes(detector.updateSlowNodes(map, latencies));
        }
        return map.slowNodes();
    }
}
