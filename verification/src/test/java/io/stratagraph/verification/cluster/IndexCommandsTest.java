package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.AdminClient;
import io.stratagraph.client.VerificationCheckpoint;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.verification.cluster.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code schema} and {@code index} commands against real processes. */
@Tag("cluster")
class IndexCommandsTest {
    private static final String SCHEMA = """
            indexes:
              - {label: device, property: ip, type: ip}
              - {label: device, property: name, type: text}
            edge_order:
              - {label: paid, property: created_at}
            """;

    @Test
    void buildsAndVerifiesIndexes(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory)) {
            cluster.runSuccessfully(
                    "query",
                    "g.addV('device').property(id, 'a').property('ip', '192.0.2.1').property('name', 'Old Phone')"
                            + ".addV('device').property(id, 'b').property('ip', '192.0.2.1').property('name', 'Tablet')"
                            + ".addV('device').property(id, 'c').property('ip', '192.0.2.200')");
            cluster.applySchema(SCHEMA);
            assertThat(cluster.runSuccessfully("schema", "show")).isEqualToNormalizingNewlines(SCHEMA);
            assertThat(runSearch(cluster, "'property': 'ip', 'cidr': '192.0.2.128/25'"))
                    .isEqualTo("c");
            assertThat(runSearch(cluster, "'property': 'name', 'fuzzy': 'fone phon'"))
                    .isEmpty();
            assertThat(runSearch(cluster, "'property': 'name', 'fuzzy': 'phoen'"))
                    .isEqualTo("a");

            Path unique = Files.writeString(
                    directory.resolve("unique.yaml"), SCHEMA.replace("type: ip", "type: ip, unique: true"));
            CommandResult refused = cluster.runCommand("schema", "apply", unique.toString());
            assertThat(refused.exitStatus()).isOne();
            assertThat(refused.errorOutput()).contains("CONSTRAINT_VIOLATION", "'192.0.2.1' on vertices a and b");
            assertThat(cluster.runSuccessfully("schema", "show")).isEqualToNormalizingNewlines(SCHEMA);

            assertDropNeedsConsent(cluster, directory);
            assertEdgeLabelIsRefused(cluster, directory);

            assertThat(cluster.runSuccessfully("index", "verify", "--json")).contains("\"clean\":true");
            assertVerificationResumes(cluster, directory.resolve("checkpoint.json"));
            String indexNodeName = cluster.getCluster().getNodes().getLast().name();
            cluster.getCluster().killNode(indexNodeName);
            CommandResult incomplete = cluster.runCommand("index", "verify");
            assertThat(incomplete.exitStatus()).isOne();
            assertThat(incomplete.output()).contains(indexNodeName + ": unreachable");
            cluster.getCluster().startNode(indexNodeName);
            assertThat(cluster.runSuccessfully("index", "repair")).contains("Clean: 2 replicas");
        }
    }

    private static void assertVerificationResumes(TestCluster cluster, Path file) throws IOException {
        AdminClient client = new AdminClient(cluster.getEndpoint(0)).bindToCluster();
        ShardPlacement shard = client.call(AdminProtocol.GET_STATUS).shards().getFirst();
        new VerificationCheckpoint(file, String.valueOf(client.getClusterId()))
                .addEntry(new VerificationCheckpoint.Entry(shard, 0, VerificationReport.of(12_345, List.of())));

        CommandResult resumed = cluster.runCommand("index", "verify", "--checkpoint=" + file);
        assertThat(resumed.errorOutput()).contains("Skipping shard=" + shard.id());
        assertThat(resumed.output()).contains("12345 postings");
        assertThat(file).doesNotExist();
    }

    private static void assertDropNeedsConsent(TestCluster cluster, Path directory) throws IOException {
        String file = Files.writeString(
                        directory.resolve("partial.yaml"), "indexes: [{label: card, property: bin, type: long}]")
                .toString();

        CommandResult refused = cluster.runCommand("schema", "apply", file);
        assertThat(refused.exitStatus()).isOne();
        assertThat(refused.errorOutput()).contains("ip index device.ip", "edge order paid.created_at", "--allow-drop");
        assertThat(cluster.runSuccessfully("schema", "apply", "--dry-run", file))
                .contains("Would drop ip index device.ip", "Would add long index card.bin", "needs --allow-drop");
        cluster.runSuccessfully("schema", "apply", "--dry-run", "--allow-drop", file);
        assertThat(cluster.runSuccessfully("schema", "show")).isEqualToNormalizingNewlines(SCHEMA);

        assertThat(cluster.runSuccessfully("schema", "apply", "--keep-existing", file))
                .contains("Added long index card.bin")
                .doesNotContain("Dropped");
        cluster.applySchema(SCHEMA);
        assertThat(cluster.runSuccessfully("schema", "show")).isEqualToNormalizingNewlines(SCHEMA);
    }

    private static void assertEdgeLabelIsRefused(TestCluster cluster, Path directory) throws IOException {
        cluster.runSuccessfully("query", "g.V('a').addE('paid').to(V('b'))");
        String file = Files.writeString(
                        directory.resolve("edge.yaml"),
                        "indexes: [{label: paid, property: reference, type: string, unique: true}]")
                .toString();

        CommandResult refused = cluster.runCommand("schema", "apply", "--keep-existing", file);
        assertThat(refused.exitStatus()).isOne();
        assertThat(refused.errorOutput()).contains("INVALID_REQUEST", "only edges have label=paid");
        assertThat(cluster.runSuccessfully("schema", "show")).isEqualToNormalizingNewlines(SCHEMA);

        cluster.runSuccessfully("query", "g.addV('paid')");
        cluster.runSuccessfully("schema", "apply", "--keep-existing", file);
    }

    private static String runSearch(TestCluster cluster, String parameters) {
        return cluster.runSuccessfully("query", "g.call('search', ['label': 'device', %s]).id()".formatted(parameters))
                .strip();
    }
}
