package io.stratagraph.raft;

import io.stratagraph.raft.host.DefaultRaftHost;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.process.NettyRuntime;
import io.stratagraph.runtime.process.ProcessRuntime;
import io.stratagraph.runtime.process.RuntimeOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures replication alone: hosts in one process, over loopback TCP, with syncs, and an empty state machine.
 *
 * <p>Arguments: {@code DIRECTORY BASE_PORT NODES GROUPS PROPOSALS_PER_SECOND COMMAND_BYTES}. A rate of 0 measures the
 * idle cost.
 */
public final class ReplicationBenchmark {
    private static final Duration WARM_UP = Duration.ofSeconds(10);
    private static final Duration MEASUREMENT = Duration.ofSeconds(8);
    private static final long PROPOSAL_PERIOD_NANOS = 200_000;

    private static final Recorder LATENCY_MICROS = new Recorder(2);
    private static final LongAdder ELECTION_COUNT = new LongAdder();

    private ReplicationBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        int basePort = Integer.parseInt(arguments[1]);
        int nodeCount = Integer.parseInt(arguments[2]);
        int groupCount = Integer.parseInt(arguments[3]);
        double ratePerGroup = Double.parseDouble(arguments[4]) / groupCount;
        byte[] command = new byte[Integer.parseInt(arguments[5])];
        try (ProcessRuntime process = new ProcessRuntime(new RuntimeOptions(new byte[32], null, 0))) {
            for (int node = 0; node < nodeCount; node++) {
                String name = Integer.toString(basePort + node);
                NettyRuntime runtime = process.createRuntime(name, Path.of(arguments[0], name));
                runtime.listen(resolveAddress(name));
                runtime.callAndWait(() -> {
                    RaftHost host = new DefaultRaftHost(
                            runtime,
                            name,
                            resolveAddress(name),
                            ReplicationBenchmark::resolveAddress,
                            RaftOptions.DEFAULT);
                    for (int groupId = 0; groupId < groupCount; groupId++) {
                        List<String> voters = IntStream.range(groupId, groupId + 3)
                                .mapToObj(index -> Integer.toString(basePort + index % nodeCount))
                                .toList();
                        if (voters.contains(name)) {
                            Proposer proposer = new Proposer(runtime, ratePerGroup, command);
                            proposer.group = host.openGroup(groupId, voters, proposer);
                        }
                    }
                    return host;
                });
            }
            Thread.sleep(WARM_UP);
            measureReplication(process);
        }
    }

    private static void measureReplication(ProcessRuntime process) throws InterruptedException {
        LATENCY_MICROS.reset();
        double syncCount = -countSyncs(process);
        long cpuNanos = -getCpuNanos();
        Thread.sleep(MEASUREMENT);
        cpuNanos += getCpuNanos();
        syncCount += countSyncs(process);
        Histogram latency = LATENCY_MICROS.getIntervalHistogram();
        System.out.printf(
                "proposals/s=%d cores=%.2f cpu_us/proposal=%.1f syncs/s=%.0f p50_us=%d p99_us=%d elections=%d%n",
                latency.getTotalCount() / MEASUREMENT.toSeconds(),
                (double) cpuNanos / MEASUREMENT.toNanos(),
                cpuNanos / 1e3 / latency.getTotalCount(),
                syncCount / MEASUREMENT.toSeconds(),
                latency.getValueAtPercentile(50),
                latency.getValueAtPercentile(99),
                ELECTION_COUNT.sum());
    }

    private static double countSyncs(ProcessRuntime process) {
        return process.getMeterRegistry()
                .get("stratagraph.raft.log.syncs")
                .counter()
                .count();
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static NodeAddress resolveAddress(String name) {
        return new NodeAddress("127.0.0.1", Integer.parseInt(name));
    }

    /** Proposes at a fixed rate while it leads. */
    private static final class Proposer implements StateMachine {
        private final NettyRuntime runtime;
        private final double rate;
        private final byte[] command;
        private final ArrayDeque<Long> proposalNanos = new ArrayDeque<>();
        private RaftGroup group;
        private long appliedIndex;

        Proposer(NettyRuntime runtime, double rate, byte[] command) {
            this.runtime = runtime;
            this.rate = rate;
            this.command = command;
        }

        @Override
        public void onLeaderReady(long term) {
            ELECTION_COUNT.increment();
            if (rate > 0) {
                proposeFrom(System.nanoTime());
            }
        }

        private void proposeFrom(long dueNanos) {
            long nowNanos = System.nanoTime();
            long nextNanos = dueNanos;
            while (nextNanos - nowNanos <= 0) {
                if (group.propose(command) != RaftGroup.NOT_APPENDED) {
                    proposalNanos.add(nowNanos);
                }
                nextNanos += (long) (1e9 / rate * runtime.getLoop().getRandom().nextExponential());
            }
            long followingNanos = nextNanos;
            if (group.isLeaderReady()) {
                // A common grid lets the groups of a node share wake-ups, as requests in one network read do.
                long delayNanos = followingNanos - nowNanos + Math.floorMod(-followingNanos, PROPOSAL_PERIOD_NANOS);
                runtime.getLoop().schedule(delayNanos, () -> proposeFrom(followingNanos));
            }
        }

        @Override
        public void apply(long index, long term, byte[] applied) {
            appliedIndex = index;
            if (applied.length > 0 && !proposalNanos.isEmpty()) {
                LATENCY_MICROS.recordValue((System.nanoTime() - proposalNanos.removeFirst()) / 1000);
            }
        }

        @Override
        public void onStepDown() {
            proposalNanos.clear();
        }

        @Override
        public long getDurableAppliedIndex() {
            return appliedIndex;
        }

        @Override
        public void requestCheckpoint() {}

        @Override
        public SnapshotSource openSnapshot() {
            throw new UnsupportedOperationException("A follower fell behind the retained log");
        }

        @Override
        public SnapshotSink installSnapshot(long index) {
            throw new UnsupportedOperationException("A follower fell behind the retained log");
        }
    }
}
