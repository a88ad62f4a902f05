package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.readValue;
import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Transfers between accounts under random faults. Every snapshot must hold the initial total. */
@Tag("slow")
class TransferSimulationTest {
    private static final int ACCOUNT_COUNT = 9;
    private static final long INITIAL_BALANCE = 100;

    private final List<ElementId> accounts = new ArrayList<>();
    private StorageCluster cluster;
    private RandomGenerator random;
    private int commitCount;

    static LongStream getSeeds() {
        long firstSeed = Long.getLong("firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 10));
    }

    @ParameterizedTest(name = "-DfirstSeed={0} -DseedCount=1")
    @MethodSource("getSeeds")
    void keepsTotalInEverySnapshotAndMakesProgress(long seed) {
        cluster = new StorageCluster(seed);
        random = cluster.simulation.getRandom();
        List<StorageClient> clients = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            clients.add(cluster.addClient());
        }
        for (int i = 0; i < ACCOUNT_COUNT; i++) {
            accounts.add(clients.getFirst().addVertex(i % StorageCluster.PARTITION_COUNT, INITIAL_BALANCE));
        }
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withFaults(0.002, 0.02, 0.02));
        clients.forEach(this::transferRepeatedly);
        for (int i = 0; i < 6; i++) {
            injectFault(i < 2 ? clients.get(i).node : null);
        }
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);

        int expectedCommitCount = commitCount + 50;
        cluster.simulation.runUntil(() -> commitCount >= expectedCommitCount, Duration.ofSeconds(15));
        clients.stream()
                .map(client -> client.node)
                .filter(SimulatedNode::isRunning)
                .forEach(SimulatedNode::crash);
        StorageClient reader = cluster.addClient();
        assertThat(accounts.stream().mapToLong(reader::read).sum()).isEqualTo(ACCOUNT_COUNT * INITIAL_BALANCE);
    }

    private void injectFault(SimulatedNode coordinator) {
        cluster.runForMillis(random.nextInt(800));
        if (coordinator != null) {
            coordinator.crash();
        }
        SimulatedNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
        int fault = random.nextInt(5);
        switch (fault) {
            case 0 -> node.pause();
            case 1 -> cluster.simulation.getNetwork().partition(List.of(node), cluster.getOtherNodes(node));
            case 2 -> node.kill();
            default -> node.crash();
        }
        cluster.runForMillis(random.nextInt(4_000));
        cluster.simulation.getNetwork().heal();
        if (fault == 4) {
            node.wipeDisk();
        }
        if (node.isRunning()) {
            node.resume();
        } else {
            cluster.start(node);
        }
        cluster.waitUntilReady();
    }

    private void transferRepeatedly(StorageClient client) {
        client.submit(client.view::getTimestamp)
                .thenCompose(timestamp -> Futures.collectAll(accounts.stream()
                                .map(account -> client.startRead(account, timestamp))
                                .toList())
                        .thenCompose(results -> transfer(client, timestamp, results)))
                .whenComplete((result, _) -> {
                    commitCount += result instanceof CommitResult.Committed ? 1 : 0;
                    client.runtime.getLoop().schedule(random.nextInt(10_000_000), () -> transferRepeatedly(client));
                });
    }

    private CompletableFuture<CommitResult> transfer(StorageClient client, long timestamp, List<ReadResult> results) {
        if (!results.stream().allMatch(ReadResult.KeyResults.class::isInstance)) {
            return CompletableFuture.completedFuture(null);
        }
        long[] balances =
                results.stream().mapToLong(StorageClient::extractValue).toArray();
        if (LongStream.of(balances).sum() != ACCOUNT_COUNT * INITIAL_BALANCE) {
            cluster.simulation.reportFailure("A snapshot has balances=" + Arrays.toString(balances), null);
        }
        int source = random.nextInt(ACCOUNT_COUNT);
        int target = (source + 1 + random.nextInt(ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
        long amount = random.nextLong(1, 1_000);
        return client.startCommit(
                timestamp,
                List.of(readValue(accounts.get(source)), readValue(accounts.get(target))),
                setValue(accounts.get(source), balances[source] - amount),
                setValue(accounts.get(target), balances[target] + amount));
    }
}
