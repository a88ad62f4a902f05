package io.stratagraph.verification.cluster;

import static io.stratagraph.verification.cluster.StoredDataTest.submitScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.client.schema.SchemaFile;
import java.nio.file.Path;
import java.util.List;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens data of release 0.1.0 with values that it told apart and that are equal now. */
@Timeout(120)
@Tag("cluster")
class StoredEqualValuesTest {
    static final Path FIXTURE = Path.of("stored-data", "0.1.0-equal-values");

    private static final String MARCH = "datetime('2025-03-01T05:30:00+05:30')";

    @TempDir
    private Path directory;

    @Test
    void answersBeforeAndAfterRebuildOfDataDirectory() throws Exception {
        Path backup = directory.resolve("backup");
        try (TestCluster cluster = StoredClusters.startCopy(FIXTURE, directory)) {
            Client client = cluster.openDriver(0).connect();
            do {
                assertEqualValuesAreOne(client);
            } while (cluster.runSuccessfully("schema", "show").contains("is being rebuilt"));
            cluster.runSuccessfully("backup", "create", backup.toString());
            assertUpgraded(cluster);
        }
        assertRestores(backup);
    }

    @Test
    void restoresBackupWithDuplicates() throws Exception {
        assertRestores(FIXTURE.resolve("backup"));
    }

    private void assertRestores(Path backup) throws Exception {
        try (TestCluster cluster = TestCluster.start(
                directory.resolve("restored"), ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()))) {
            cluster.runSuccessfully("backup", "restore", backup.toString());
            assertUpgraded(cluster);
        }
    }

    private static void assertUpgraded(TestCluster cluster) {
        Client client = cluster.openDriver(0).connect();
        assertEqualValuesAreOne(client);
        String schema = cluster.runSuccessfully("schema", "show");
        assertThat(List.of(schema, cluster.runSuccessfully("cluster", "status")))
                .allSatisfy(report -> assertThat(report)
                        .contains(
                                "[slot-utc, slot-date, slot-east]",
                                "[ledger-zero, ledger-negative-zero]",
                                "[device-lower, device-upper]"));
        assertThat(SchemaFile.parse(schema, "schema show").indexes())
                .containsExactlyInAnyOrderElementsOf(
                        SchemaFile.read(FIXTURE.resolve("schema.yaml")).indexes());

        submitScript(client, "g.V('slot-utc', 'slot-date', 'ledger-zero', 'device-lower').drop()");
        submitScript(client, "g.E('paid-utc', 'paid-east', 'paid-date').drop()");

        assertThat(cluster.runSuccessfully("cluster", "status")).doesNotContain("share a value");
        assertRefusesFurtherOwners(client);
        assertIds(client, "g.V('hub').inE('paid')", "paid-earlier", "paid-later");
        cluster.runSuccessfully("index", "verify");
    }

    private static void assertEqualValuesAreOne(Client client) {
        assertRefusesFurtherOwners(client);
        assertThat(submitScript(client, "g.V().count()")).containsExactly(31L);
        assertDates(client, "g.V().hasLabel('event')", "event");
        assertDates(client, "g.V('hub').outE('paid')", "paid");
        assertDates(client, "g.V('hub').inE('paid')", "paid");
        assertIds(client, "g.V().has('slot', 'at', %s)".formatted(MARCH), "slot-utc", "slot-east", "slot-date");
        assertIds(client, "g.mergeV([(T.label): 'slot', at: datetime('2025-05-31T22:00:00Z')])", "slot-single");
        assertIds(client, "g.V().has('sensor', 'reading', 0)", "sensor-zero", "sensor-negative-zero");
        assertIds(client, "g.V().has('sensor', 'reading', lt(0))", "sensor-negative");
        assertIds(client, "g.V().has('sensor', 'reading', gt(-0.0d))", "sensor-positive");
        assertIds(client, "g.V().has('ledger', 'balance', 0)", "ledger-zero", "ledger-negative-zero");
        assertIds(client, "g.V().has('counter', 'count', -0.0d)", "counter-zero");
        assertIds(
                client,
                "g.V('hub').outE('rated').has('score', gte(0))",
                "rated-zero",
                "rated-negative-zero",
                "rated-integer-zero");
        assertIds(client, "g.V().has('device', 'ip', '2001:DB8::A')", "device-upper");
        for (String mode : List.of("words", "prefix", "fuzzy")) {
            assertWords(client, mode, "νικος", "greek");
            assertWords(client, mode, "HAUPTSTRASSE", "german");
            assertWords(client, mode, "Nguyễn", "vietnamese");
            assertWords(client, mode, "acme", "wide", "marked");
            assertWords(client, mode, "O'Brien", "irish");
            assertWords(client, mode, "IŞIK", "turkish");
            assertWords(client, mode, "สุขุมวิท", "thai");
            assertWords(client, mode, "上海", "chinese");
            assertWords(client, mode, "海上");
            assertWords(client, mode, "weisse", "renamed");
        }
        assertWords(client, "words", "grosse");
    }

    private static void assertDates(Client client, String start, String label) {
        assertIds(client, "%s.has('at', %s)".formatted(start, MARCH), label + "-utc", label + "-east", label + "-date");
        assertIds(client, "%s.has('at', lt(%s))".formatted(start, MARCH), label + "-earlier");
        assertIds(client, "%s.has('at', gt(%s))".formatted(start, MARCH), label + "-later");
        assertIds(client, start + ".order().by('at').limit(1)", label + "-earlier");
        assertIds(client, start + ".order().by('at', desc).limit(1)", label + "-later");
    }

    private static void assertRefusesFurtherOwners(Client client) {
        for (String write : List.of(
                "g.addV('slot').property('at', %s)".formatted(MARCH),
                "g.addV('slot').property('at', datetime('2025-05-31T22:00:00Z'))",
                "g.addV('slot').property('at', datetime('2025-02-28T23:59:59.999Z'))",
                "g.addV('ledger').property('balance', 0)",
                "g.addV('device').property('ip', '2001:db8:0::a')",
                "g.addV('device').property('ip', '::ffff:192.0.2.5')")) {
            assertThatThrownBy(() -> submitScript(client, write), "%s", write)
                    .hasMessageContaining("CONSTRAINT_VIOLATION");
        }
    }

    private static void assertWords(Client client, String mode, String operand, String... expected) {
        assertIds(
                client,
                "g.call('search', [label: 'address', property: 'street', %s: \"%s\"])".formatted(mode, operand),
                expected);
    }

    private static void assertIds(Client client, String traversal, String... expected) {
        assertThat(submitScript(client, traversal + ".id()"))
                .as(traversal)
                .containsExactlyInAnyOrderElementsOf(List.of(expected));
    }
}
