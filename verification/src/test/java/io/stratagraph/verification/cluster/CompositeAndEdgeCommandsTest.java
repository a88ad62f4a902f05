package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.cluster.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs every command that writes or copies the graph on real processes with composite and edge indexes.
 *
 * <p>Account n has the bank {@code n % 40} and the number {@code n / 40}. Payment n has the reference {@code rn} and the amount {@code n % 100}. If n
 * is even it goes to the hub, and if n is a multiple of 3 it is old enough for {@link #EXPIRY}.
 */
@Tag("cluster")
class CompositeAndEdgeCommandsTest {
    private static final int ACCOUNT_COUNT = 1_000;
    private static final int PAYMENT_COUNT = 12_000;
    private static final String SCHEMA = """
            indexes:
              - {label: account, properties: [bank, number], types: [long, long], unique: true}
              - {element: edge, label: paid, property: reference, type: string}
              - {element: edge, label: paid, properties: [amount, time], types: [long, long]}
            edge_order:
              - {label: paid, property: time}
            """;
    private static final String EXPIRY = "expiry: [{element: edge, label: paid, property: time, after: 90d}]";
    private static final String ACCOUNT_HEADER = "~id,~label,bank:Long(single),number:Long(single)";
    private static final String PAYMENT_HEADER = "~id,~from,~to,~label,reference:String,amount:Long,time:Long";
    private static final long EXPIRED_MILLIS = 1_000_000_000_000L;
    private static final long FUTURE_MILLIS = 9_000_000_000_000L;

    @TempDir
    private Path directory;

    @Test
    @Timeout(300)
    void keepsIndexesExactThroughEveryCommand() throws Exception {
        String backup = directory.resolve("backup").toString();
        String export = directory.resolve("export").toString();
        IntPredicate isKept = payment -> payment % 2 != 0 && payment % 3 != 0;
        try (TestCluster cluster = TestCluster.start(Files.createDirectory(directory.resolve("source")))) {
            cluster.runSuccessfully("load", writeAccounts(), writePayments(0, PAYMENT_COUNT / 2));
            cluster.applySchema(SCHEMA);
            assertThat(cluster.runSuccessfully("schema", "show")).isEqualToNormalizingNewlines(SCHEMA);
            cluster.runSuccessfully("load", writePayments(PAYMENT_COUNT / 2, PAYMENT_COUNT));
            assertBadRowsAreRefused(cluster);
            assertIndexesExact(cluster, _ -> true);

            cluster.runSuccessfully("cluster", "split", "--partition=0");
            assertIndexesExact(cluster, _ -> true);
            cluster.runSuccessfully("backup", "create", backup);

            cluster.runSuccessfully("vertex", "drop", "hub");
            assertIndexesExact(cluster, payment -> payment % 2 != 0);

            cluster.applySchema(SCHEMA + EXPIRY);
            while (!runQuery(cluster, "g.V().outE().has('time', %dL).count()".formatted(EXPIRED_MILLIS))
                    .equals("0")) {
                Thread.sleep(100);
            }
            assertIndexesExact(cluster, isKept);
            cluster.runSuccessfully("export", export);
        }
        try (TestCluster cluster = TestCluster.start(Files.createDirectory(directory.resolve("target")))) {
            cluster.runSuccessfully("backup", "restore", backup);
            assertThat(cluster.runSuccessfully("schema", "show")).isEqualToNormalizingNewlines(SCHEMA);
            assertBadRowsAreRefused(cluster);
            assertIndexesExact(cluster, _ -> true);

            runQuery(cluster, "g.V().drop()");
            cluster.runSuccessfully("load", export);
            assertIndexesExact(cluster, isKept);
            assertThat(cluster.runSuccessfully("index", "repair")).contains("Clean");
        }
    }

    private void assertBadRowsAreRefused(TestCluster cluster) throws IOException {
        CommandResult result = cluster.runCommand(
                "load",
                writeFile("duplicate.csv", ACCOUNT_HEADER, 0, 1, _ -> "duplicate,account,7,3"),
                writeFile("mismatch.csv", "~id,~from,~to,~label,amount:String", 0, 1, _ -> "mismatch,a1,a2,paid,one"));

        assertThat(result.exitStatus()).isOne();
        assertThat(result.output() + result.errorOutput())
                .contains("duplicate.csv:2", "account.(bank, number)", "mismatch.csv:2", "edge paid.(amount, time)");
    }

    private static void assertIndexesExact(TestCluster cluster, IntPredicate isStored) {
        assertSearchCount(cluster, "V().has('account', 'bank', 7).has('number', 3)", "unique claim", 1);
        assertSearchCount(cluster, "V().has('account', 'bank', 7).has('number', lt(9))", "account.(bank, number)", 9);
        assertSearchCount(
                cluster,
                "E().has('paid', 'reference', startingWith('r11'))",
                "edge paid.reference",
                countPayments(isStored.and(payment -> Integer.toString(payment).startsWith("11"))));
        assertSearchCount(
                cluster,
                "E().has('paid', 'amount', within(6, 7)).has('time', gt(0))",
                "edge paid.(amount, time)",
                countPayments(isStored.and(payment -> payment % 100 == 6 || payment % 100 == 7)));
        cluster.runSuccessfully("index", "verify");
        cluster.runSuccessfully("graph", "verify");
    }

    /** The unused side effect selects the fallback. */
    private static void assertSearchCount(TestCluster cluster, String steps, String accessPath, long expectedCount) {
        for (String source : new String[] {"g.", "g.withSideEffect('unused', 0)."}) {
            assertThat(runQuery(cluster, source + steps + ".explain()")).contains(accessPath);
            assertThat(runQuery(cluster, source + steps + ".count()")).isEqualTo(Long.toString(expectedCount));
        }
    }

    private static long countPayments(IntPredicate condition) {
        return IntStream.range(0, PAYMENT_COUNT).filter(condition).count();
    }

    private static String runQuery(TestCluster cluster, String script) {
        return cluster.runSuccessfully("query", script).strip();
    }

    private String writeAccounts() throws IOException {
        return writeFile(
                "accounts.csv",
                ACCOUNT_HEADER + "\nhub,account,,",
                0,
                ACCOUNT_COUNT,
                account -> "a%d,account,%d,%d".formatted(account, account % 40, account / 40));
    }

    private String writePayments(int start, int end) throws IOException {
        return writeFile(
                "payments" + start + ".csv",
                PAYMENT_HEADER,
                start,
                end,
                payment -> "p%d,a%d,%s,paid,r%1$d,%d,%d"
                        .formatted(
                                payment,
                                payment % ACCOUNT_COUNT,
                                payment % 2 == 0 ? "hub" : "a" + payment % 7,
                                payment % 100,
                                payment % 3 == 0 ? EXPIRED_MILLIS : FUTURE_MILLIS + payment));
    }

    private String writeFile(String name, String header, int start, int end, IntFunction<String> rowFormatter)
            throws IOException {
        String text = IntStream.range(start, end)
                .mapToObj(rowFormatter)
                .collect(Collectors.joining("\n", header + "\n", "\n"));
        return Files.writeString(directory.resolve(name), text).toString();
    }
}
