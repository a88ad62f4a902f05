package io.stratagraph.bench.report;

import java.util.List;
import java.util.Map;

/** Reads the resource counters of the server processes. */
public interface ResourceMonitor {
    /**
     * The counters of one process. {@code cpuSeconds} and the counts only grow while the process lives.
     *
     * @param sampleNanos the value of {@link System#nanoTime()} when the counters were read
     */
    record ProcessCounters(
            String tier,
            long sampleNanos,
            double cpuSeconds,
            double keyReadCount,
            Map<String, Double> eventCounts,
            double residentBytes,
            double diskBytes,
            long electionCount) {}

    /** The counters of the processes that answered, by name, and the CPU time of the load generator and its host. */
    record Sample(
            Map<String, ProcessCounters> processes, long sampleNanos, double generatorCpuSeconds, HostCpuTime host) {
        public long countElections(List<String> excludedNodes) {
            return processes.entrySet().stream()
                    .filter(entry -> !excludedNodes.contains(entry.getKey()))
                    .mapToLong(entry -> entry.getValue().electionCount())
                    .sum();
        }
    }

    List<String> getProcessNames();

    Map<String, ProcessCounters> readCounters();

    default Sample takeSample() {
        long cpuNanos =
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
        return new Sample(readCounters(), System.nanoTime(), cpuNanos / 1e9, HostCpuTime.readCounters());
    }
}
