package io.stratagraph.verification.faults.scenario;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.faults.client.Clients;
import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.history.Promise;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;

/**
 * All front servers overwrite the same 100 vertices for a minute. With {@code --node-option=--forward-intents},
 * each update reaches a replica from its front server, by the replica's pull and sometimes from {@code index repair}.
 * Short pauses and partitions delay these paths differently, so that updates arrive repeatedly and out of order.
 */
record ReorderedUpdates(ClusterUnderTest cluster, EventLog log, Random random) implements Scenario {
    private static final Duration DURATION = Duration.ofMinutes(1);
    private static final int MAX_DELAY_MILLIS = 1000;
    private static final String REBUILDS = "stratagraph_index_rebuilds_total";

    @Override
    public Clients.Mix getMix() {
        return Clients.Mix.REGISTERS;
    }

    @Override
    public void injectFaults(Clients clients, Duration duration) throws Exception {
        List<String> indexNodes = cluster.getNames(NodeRole.INDEX);
        double rebuildCount = cluster.sumMetric(REBUILDS, indexNodes);
        long endNanos = System.nanoTime() + DURATION.toNanos();
        FutureTask<Integer> repairs = new FutureTask<>(() -> {
            int repairCount = 0;
            for (; System.nanoTime() < endNanos; repairCount++) {
                cluster.runCommand("index", "repair");
            }
            return repairCount;
        });
        Thread.startVirtualThread(repairs);
        while (System.nanoTime() < endNanos) {
            delayUpdates(pickNode(NodeRole.INDEX));
            log.addCount("delays of index updates", 1);
            Thread.sleep(random.nextInt(MAX_DELAY_MILLIS / 4));
        }
        log.addCount("concurrent runs of `index repair`", repairs.get());
        // A repair that found a difference would hide it from the final `index verify`.
        if (cluster.sumMetric(REBUILDS, indexNodes) > rebuildCount) {
            log.reportViolation(Promise.INDEX_CONVERGENCE, "`index repair` had to rebuild a replica");
        }
    }

    private void delayUpdates(String indexNode) throws IOException, InterruptedException {
        String source = pickNode(random.nextBoolean() ? NodeRole.FRONT : NodeRole.STORAGE);
        if (cluster.findNetwork().isPresent() && random.nextInt(4) > 0) {
            cluster.blockTraffic(List.of(source), List.of(indexNode), true);
            Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
            cluster.findNetwork().orElseThrow().heal(false);
        } else {
            List<String> paused = List.of(random.nextBoolean() ? indexNode : pickNode(NodeRole.FRONT));
            cluster.sendSignal("STOP", paused);
            Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
            cluster.sendSignal("CONT", paused);
        }
    }

    private String pickNode(NodeRole role) {
        List<String> names = cluster.getNames(role);
        return names.get(random.nextInt(names.size()));
    }
}
