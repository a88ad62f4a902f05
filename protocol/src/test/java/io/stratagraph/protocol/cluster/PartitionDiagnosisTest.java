package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Inventory;
import io.stratagraph.protocol.cluster.ElectionConsentProtocol.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One character describes each of the nodes a, b and c: a digit is the length of an intact log, {@code L} a serving leader,
 * {@code e} an empty disk, {@code s} a log without a state, {@code S} such a replica that leads, and {@code -} an unreachable node.
 */
class PartitionDiagnosisTest {
    private static final List<String> NODES = List.of("a", "b", "c");

    @ParameterizedTest
    @CsvSource(textBlock = """
            # nodes, declared lost, expected cause
            L5-, '', none
            555, '', RESUMING
            55e, '', RESUMING
            55-, '', MINORITY_UNREACHABLE
            55-, c,  RESUMING
            5--, '', MAJORITY_UNREACHABLE
            5e-, '', MAJORITY_UNREACHABLE
            5e-, c,  MAJORITY_LOST
            5--, bc, MAJORITY_LOST
            5ee, '', MAJORITY_LOST
            eee, '', MAJORITY_LOST
            Sss, '', MAJORITY_LOST
            sss, '', MAJORITY_LOST
            Sse, '', MAJORITY_LOST
            Ss-, '', LAST_REPLICA_UNREACHABLE
            Ss5, '', RESUMING
            ee-, c,  LAST_REPLICA_UNREACHABLE
            """)
    void namesTheCause(String states, String declaredNodes, String expected) {
        Outage outage = createDiagnosis(states)
                .findOutage(NODES.stream().filter(declaredNodes::contains).toList(), List.of());

        assertThat(outage == null ? "none" : outage.cause().name()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"35-, b", "e-1, c", "44e, a", "eee, a", "sss, a", "sse, c"})
    void resumesFromTheLongestLog(String states, String expectedNode) {
        assertThat(createDiagnosis(states).createDataLossConsent(1)).containsOnlyKeys(expectedNode);
    }

    @ParameterizedTest
    @CsvSource({"55-, 1", "555, 0"})
    void omitsOnlyAnUnreachableVoter(String states, int expectedCount) {
        assertThat(createDiagnosis(states).createConsent(List.of("c"))).hasSize(expectedCount);
    }

    private static PartitionDiagnosis createDiagnosis(String states) {
        Map<String, Inventory> inventories = new TreeMap<>();
        for (int index = 0; index < NODES.size(); index++) {
            String name = NODES.get(index);
            char state = states.charAt(index);
            if (state != '-') {
                inventories.put(name, new Inventory(name, List.of(createReplica(name, state)), List.of()));
            }
        }
        return new PartitionDiagnosis(0, NODES, inventories, true);
    }

    private static Replica createReplica(String name, char state) {
        if (state == 'e') {
            return new Replica(name, 0, 1, 0, 0, 0, 0, List.of(), false, false, false, true, false);
        }
        if (state == 's' || state == 'S') {
            return new Replica(name, 0, 1, 0, 1, 1, 9, NODES, state == 'S', false, true, false, false);
        }
        boolean isLeader = state == 'L';
        return new Replica(
                name,
                0,
                1,
                0,
                1,
                1,
                isLeader ? 9 : Character.digit(state, 10),
                NODES,
                isLeader,
                isLeader,
                true,
                true,
                true);
    }
}
