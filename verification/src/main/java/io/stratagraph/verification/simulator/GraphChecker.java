package io.stratagraph.verification.simulator;

import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.audit.GraphAudit;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.history.Violation;

/** Checks with {@code graph verify} that all claims and edge halves agree (P5). */
final class GraphChecker {
    private GraphChecker() {}

    static void requireNoDifference(SimulatedCluster cluster) {
        AuditReport report = cluster.getSimulation()
                .await(new OperatorClient(cluster)
                        .callWithRetries(front -> GraphAudit.verifyGraph(front.runtime(), front.view())));
        if (report.countDifferences() > 0) {
            throw new Violation("P5: graph verify reports " + report.examples());
        }
    }
}
