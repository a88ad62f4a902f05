package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.cli.cluster.LocalCluster;
import io.stratagraph.client.AdminClient;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.server.local.LocalNode;
import io.stratagraph.verification.cluster.TestCluster.CommandResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replaces nodes of every role in a cluster of real processes while a client writes. */
@Tag("cluster")
class MembershipTest {
    @Test
    @Timeout(300)
    void replacesRunningAndDeadNodesUnderLoad(@TempDir Path directory) throws Exception {
        try (TestCluster test = TestCluster.start(directory)) {
            LocalCluster cluster = test.getCluster();
            test.applySchema("indexes:\n  - {label: account, property: number, type: long}\n");
            AdminClient client = new AdminClient(test.getEndpoint(0));
            AtomicBoolean isStopped = new AtomicBoolean();
            CompletableFuture<List<Long>> writer =
                    CompletableFuture.supplyAsync(() -> writeAccounts(client, isStopped), Thread.ofVirtual()::start);
            try {
                CommandResult refusal = test.runCommand("node", "decommission", "storage1");
                assertThat(refusal.exitStatus()).isEqualTo(1);
                assertThat(refusal.errorOutput()).contains("Only 2 other storage nodes remain");

                for (NodeRole role : List.of(NodeRole.STORAGE, NodeRole.STORAGE, NodeRole.INDEX)) {
                    cluster.addNode(role);
                }
                assertThat(test.runCommand("node", "decommission", "storage5", "storage4", "storage3")
                                .errorOutput())
                        .contains("Only 2 other storage nodes remain");
                assertThat(test.runCommand("node", "decommission", "index3", "index9")
                                .errorOutput())
                        .contains("has no node=index9");
                assertThat(client.call(AdminProtocol.GET_STATUS).nodes())
                        .filteredOn(node -> !node.state().equals("draining"))
                        .extracting(StatusReport.Node::name)
                        .contains("storage4", "storage5", "index3");

                cluster.killNode("storage2");
                assertThat(test.runSuccessfully("node", "decommission", "storage2", "--json"))
                        .contains("\"declared_lost\":true");
                for (String name : List.of("storage1", "index1", "front2")) {
                    test.runSuccessfully("node", "decommission", name, "--directory=" + cluster.getDirectory());
                }
            } finally {
                isStopped.set(true);
            }
            List<Long> acknowledged = writer.join();

            cluster.stop();
            cluster.start();
            JsonNode found = client.runQuery("g.V().has('account','number',gte(0)).values('number')");
            assertThat(found.valueStream().map(JsonNode::asLong).toList()).containsAll(acknowledged);
            test.runSuccessfully("index", "verify");
            assertThat(Stream.of(NodeRole.values())
                            .flatMap(role -> cluster.getNodes(role).stream())
                            .map(LocalNode::name))
                    .contains("storage3", "storage4", "storage5", "index2", "index3", "front1")
                    .doesNotContain("storage1", "index1", "front2");
        }
    }

    private static List<Long> writeAccounts(AdminClient client, AtomicBoolean isStopped) {
        List<Long> acknowledged = new ArrayList<>();
        for (long number = 0; !isStopped.get() && number < 20_000; number++) {
            try {
                client.runQuery("g.addV('account').property('number',%dL).id()".formatted(number));
                acknowledged.add(number);
            } catch (StratagraphException e) {
                assertThat(e.getMessage()).matches("(?s)(RETRYABLE|UNKNOWN_OUTCOME):.*");
            }
        }
        return acknowledged;
    }
}
