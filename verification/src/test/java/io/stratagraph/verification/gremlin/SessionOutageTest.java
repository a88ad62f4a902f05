package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.WebSocketProbe.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import io.stratagraph.verification.faults.cluster.ProcessSignals;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
@Timeout(300)
class SessionOutageTest {
    /** The polls end well before the transaction's snapshot does. */
    private static final int MAX_POLL_COUNT = 300;

    @Test
    void endsATransactionAfterTheOutageInWhichARequestFailedAtAnotherFrontServer(@TempDir Path directory)
            throws Exception {
        try (TestCluster cluster = TestCluster.start(
                        directory, ClusterLayout.createSmall(2, 1, 1, 1, TestCluster.findFreeBasePort()));
                WebSocketProbe owner = new WebSocketProbe(cluster.getEndpoint(0), "test");
                WebSocketProbe other = new WebSocketProbe(cluster.getEndpoint(1), "test")) {
            assertThat(owner.submit("transfer", "g.tx().begin(); g.addV('debit').count()"))
                    .isEqualTo(OK);
            ProcessSignals.pauseProcess(cluster.getCluster().getNode("storage1").pid());
            try {
                assertThat(other.submit("transfer", "g.with('evaluationTimeout', 500).addV('credit').count()"))
                        .startsWith("RETRYABLE: ");
                // The first attempt to record the failure started before the error, and times out after 5 s.
                Thread.sleep(2_000);
            } finally {
                ProcessSignals.resumeProcess(
                        cluster.getCluster().getNode("storage1").pid());
            }
            while (!owner.submit("probe", "g.addV('probe').count()").equals(OK)) {
                Thread.sleep(100);
            }

            for (int count = 0;
                    count < MAX_POLL_COUNT
                            && owner.submit("transfer", "g.inject(1)").equals(OK);
                    count++) {
                Thread.sleep(100);
            }

            assertThat(owner.submit("transfer", "g.tx().commit()")).startsWith("RETRYABLE: ");
        }
    }
}
