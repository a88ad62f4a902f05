package io.stratagraph.bench.report;

import io.stratagraph.bench.report.ResourceMonitor.ProcessCounters;
import io.stratagraph.bench.report.ResourceMonitor.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * The resources that the servers used between two samples.
 *
 * @param unmeasuredProcesses those that missed a sample or restarted, so that the totals are too low
 */
public record ResourceUsage(Map<String, Tier> tiers, List<String> unmeasuredProcesses, double generatorCores) {
    /** The totals of one tier; {@code cores} is CPU seconds per second. */
    public record Tier(
            int processCount, double cores, double keyReadsPerSecond, double residentBytes, double diskBytes) {
        Tier add(Tier other) {
            return new Tier(
                    processCount + other.processCount,
                    cores + other.cores,
                    keyReadsPerSecond + other.keyReadsPerSecond,
                    residentBytes + other.residentBytes,
                    diskBytes + other.diskBytes);
        }
    }

    public static ResourceUsage between(List<String> processNames, Sample start, Sample end) {
        Map<String, Tier> tiers = new TreeMap<>();
        List<String> unmeasuredProcesses = new ArrayList<>();
        for (String name : processNames) {
            ProcessCounters first = start.processes().get(name);
            ProcessCounters last = end.processes().get(name);
            if (first == null || last == null || last.cpuSeconds() < first.cpuSeconds()) {
                unmeasuredProcesses.add(name);
                continue;
            }
            double seconds = (last.sampleNanos() - first.sampleNanos()) / 1e9;
            Tier usage = new Tier(
                    1,
                    (last.cpuSeconds() - first.cpuSeconds()) / seconds,
                    (last.keyReadCount() - first.keyReadCount()) / seconds,
                    last.residentBytes(),
                    last.diskBytes());
            tiers.merge(last.tier(), usage, Tier::add);
        }
        double generatorCores = (end.generatorCpuSeconds() - start.generatorCpuSeconds())
                / ((end.sampleNanos() - start.sampleNanos()) / 1e9);
        return new ResourceUsage(tiers, unmeasuredProcesses, generatorCores);
    }

    double getTotal(ToDoubleFunction<Tier> field) {
        return tiers.values().stream().mapToDouble(field).sum();
    }
}
