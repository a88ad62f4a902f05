package io.stratagraph.verification.simulator.cost;

import io.micrometer.core.instrument.Counter;
import io.stratagraph.bench.data.Mix;
import io.stratagraph.bench.load.DatasetBatches;
import io.stratagraph.bench.load.DatasetLoader;
import io.stratagraph.bench.traffic.Request;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.simulation.CostMeter;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.transaction.cache.CacheOptions;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import io.stratagraph.verification.simulator.workload.SchemaOperator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/** Counts the costs of one mix on a simulated cluster without faults. See journal/decisions/simulated-costs.md. */
final class CostRun {
    /** A busy node of a local cluster sends its request frames about this far apart. */
    private static final Duration SEND_INTERVAL = Duration.ofMillis(1);

    private static final SimulatedLayout LAYOUT = new SimulatedLayout(
            2,
            new ClusterShape(3, 2, 6, 3, 2),
            RaftOptions.DEFAULT,
            PartitionOptions.DEFAULT,
            StorageNode.DEFAULT_REBUILD_DELAY,
            64 << 20,
            new LoopConditions(
                    LoopConditions.DEFAULT.maxTaskTime(),
                    SEND_INTERVAL,
                    LoopConditions.DEFAULT.sliceWorkUnits(),
                    LoopConditions.DEFAULT.requestMemoryBytes()),
            false,
            0,
            ReadPolicy.LEADER,
            null);

    private static final int BATCH_ROW_COUNT = 1_000;

    /** Each front server gets about what one gets at the capacity of a local cluster: 10,000 operations/s, or 2,500 writes/s. */
    private static final long REQUEST_INTERVAL_NANOS = 50_000;

    private static final long WRITE_INTERVAL_NANOS = 200_000;

    /** So long that all other delays of a request together are shorter than one round trip. */
    private static final Duration SLOW_LATENCY = Duration.ofMillis(10);

    /** Lets decisions arrive, and followers and index replicas apply and store the writes. */
    private static final Duration DRAIN_TIME = Duration.ofSeconds(4);

    private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

    private final CostTraffic traffic;
    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final List<SimulatedClient> clients = new ArrayList<>();
    private long messageCount;
    private long messageBytes;
    private int sentCount;
    private int answeredCount;

    CostRun(Mix mix, long seed, boolean hasFrontCache) {
        this.traffic = new CostTraffic(mix);
        this.simulation = new Simulation(seed);
        this.cluster = new SimulatedCluster(
                simulation, hasFrontCache ? LAYOUT.withFrontCache(CacheOptions.ofCapacity(64 << 20)) : LAYOUT);
    }

    Map<String, Map<Cost, Double>> countCosts() throws IOException {
        startCluster();
        traffic.getWarmUpBursts().forEach(this::sendConcurrently);
        Map<String, Map<Cost, Double>> rows = new LinkedHashMap<>();
        for (CostTraffic.Sample sample : traffic.getSamples()) {
            rows.put(sample.name(), countUnderLoad(sample.concurrentRequests()));
        }
        simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withLatency(SLOW_LATENCY, SLOW_LATENCY));
        simulation.runFor(SETTLING_TIME);
        for (CostTraffic.Sample sample : traffic.getSamples()) {
            Objects.requireNonNull(rows.get(sample.name()))
                    .put(Cost.ROUND_TRIPS, countRoundTrips(sample.sequentialRequests()));
        }
        return rows;
    }

    private void startCluster() throws IOException {
        for (ClusterNode node : cluster.getNodes()) {
            // A storage node would otherwise draw its loop count.
            node.getMachine().kill();
            node.start(() -> 1);
            node.getMachine().getCostMeter().startCountingAllocations();
        }
        simulation.getNetwork().addInterceptor(message -> {
            messageCount++;
            messageBytes += message.getPayloadBytes();
            return false;
        });
        cluster.waitUntilReady(SETTLING_TIME);
        simulation.await(new SchemaOperator(cluster).applySchema(DatasetLoader.readSchema()));
        cluster.getReadyFronts().forEach(front -> clients.add(new SimulatedClient(simulation, front)));
        for (LoadBatch batch : new DatasetBatches(traffic.getDataset(), BATCH_ROW_COUNT).listBatches()) {
            simulation.await(clients.getFirst().loadBatch(batch));
        }
        simulation.runFor(SETTLING_TIME);
    }

    /** Returns the costs per request, less those of an idle period of the same length. */
    private Map<Cost, Double> countUnderLoad(List<Request> requests) {
        long startNanos = simulation.getNanos();
        Map<Cost, Double> loaded = countDuring(() -> sendConcurrently(requests));
        Duration duration = Duration.ofNanos(simulation.getNanos() - startNanos);
        countDuring(() -> simulation.runFor(duration))
                .forEach((cost, idleValue) ->
                        loaded.merge(cost, idleValue, (total, idle) -> Math.max(0, total - idle) / requests.size()));
        return loaded;
    }

    private Map<Cost, Double> countDuring(Runnable action) {
        Map<Cost, Double> start = readCounters();
        action.run();
        Map<Cost, Double> counts = readCounters();
        start.forEach((cost, startValue) -> counts.merge(cost, -startValue, Double::sum));
        return counts;
    }

    private void sendConcurrently(List<Request> requests) {
        long intervalNanos =
                requests.stream().allMatch(Request::isWrite) ? WRITE_INTERVAL_NANOS : REQUEST_INTERVAL_NANOS;
        long delayNanos = 0;
        for (Request request : requests) {
            simulation.schedule(delayNanos, () -> sendRequest(request));
            delayNanos += intervalNanos;
        }
        waitUntilAnswered(requests.size());
        simulation.runFor(DRAIN_TIME);
    }

    /** Returns the mean. A request's latency, divided by the time of a round trip, counts those that any node makes for it. */
    private double countRoundTrips(List<Request> requests) {
        long totalCount = 0;
        for (Request request : requests) {
            long startNanos = simulation.getNanos();
            sendRequest(request);
            waitUntilAnswered(1);
            totalCount += (simulation.getNanos() - startNanos) / (2 * SLOW_LATENCY.toNanos());
            simulation.runFor(SLOW_LATENCY.multipliedBy(4));
        }
        return (double) totalCount / requests.size();
    }

    private void sendRequest(Request request) {
        long sendNanos = simulation.getNanos();
        clients.get(sentCount++ % clients.size()).sendQuery(traffic.buildQuery(request), results -> {
            traffic.checkAnswer(request, results, sendNanos, simulation.getNanos());
            answeredCount++;
        });
    }

    private void waitUntilAnswered(int requestCount) {
        int expectedCount = answeredCount + requestCount;
        List<Counter> fallbackCounters = findCounters(NodeRole.FRONT, "stratagraph.front.general.path.requests");
        simulation.runUntil(() -> {
            for (Counter counter : fallbackCounters) {
                if (counter.count() > 0) {
                    throw new IllegalStateException(
                            "A request needs the fallback, whose threads the simulator cannot run");
                }
            }
            clients.forEach(SimulatedClient::receiveResponses);
            return answeredCount == expectedCount;
        });
    }

    private Map<Cost, Double> readCounters() {
        return new EnumMap<>(Map.of(
                Cost.MESSAGES, (double) messageCount,
                Cost.MESSAGE_BYTES, (double) messageBytes,
                Cost.KEY_READS,
                        findCounters(NodeRole.STORAGE, "stratagraph.storage.read.keys").stream()
                                .mapToDouble(Counter::count)
                                .sum(),
                Cost.LOG_BYTES, sumMeters(NodeRole.STORAGE, CostMeter::getWrittenBytes),
                Cost.FRONT_ALLOCATED, sumMeters(NodeRole.FRONT, CostMeter::getAllocatedBytes),
                Cost.STORAGE_ALLOCATED, sumMeters(NodeRole.STORAGE, CostMeter::getAllocatedBytes),
                Cost.INDEX_ALLOCATED, sumMeters(NodeRole.INDEX, CostMeter::getAllocatedBytes)));
    }

    /** Throws if a node lacks the counter, so that a renamed one does not count as 0. */
    private List<Counter> findCounters(NodeRole role, String name) {
        return cluster.getNodes(role).stream()
                .flatMap(node -> node.getRuntime().getMeterRegistry().get(name).counters().stream())
                .toList();
    }

    private double sumMeters(NodeRole role, ToDoubleFunction<CostMeter> counter) {
        return cluster.getNodes(role).stream()
                .map(node -> node.getMachine().getCostMeter())
                .mapToDouble(counter)
                .sum();
    }
}
