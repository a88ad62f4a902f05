package io.stratagraph.verification.faults;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.scenario.EventLog;
import io.stratagraph.verification.faults.scenario.Scenario;
import java.time.Duration;
import java.util.List;

/** A round that injects its own faults. It kills a front server as the writes stop: the index must not depend on it. */
final class FaultRound extends Round {
    private final ClusterUnderTest cluster;

    FaultRound(ClusterUnderTest cluster, Clients clients, EventLog log) {
        super(cluster, clients, log);
        this.cluster = cluster;
    }

    /** Expects running clients, and stops them. Their history, in which acknowledged writes vanish, is not checked. */
    void runWithDataLoss(Scenario scenario) throws Exception {
        try {
            scenario.injectFaults(clients, Duration.ZERO);
            checkProgress();
        } finally {
            clients.stop();
        }
    }

    /** Expects running clients; stops them, and returns the hash of the round's final state. */
    long run(Scenario scenario, Duration duration, boolean verifiesIndex) throws Exception {
        List<String> lastFront = List.of(cluster.getNames(NodeRole.FRONT).getLast());
        try {
            scenario.injectFaults(clients, duration);
            cluster.waitUntilReady(cluster.getAllNames());
            checkProgress();
            if (verifiesIndex) {
                cluster.killNodes(lastFront);
            }
        } finally {
            clients.requestStop();
        }
        if (verifiesIndex) {
            checkIndexConvergence();
            cluster.launchNodes(lastFront);
            cluster.waitUntilReady(lastFront);
        }
        clients.stop();
        return clients.readFinalState();
    }
}
