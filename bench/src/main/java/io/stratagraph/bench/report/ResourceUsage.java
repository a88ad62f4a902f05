package io.stratagraph.bench.report;

import io.stratagraph.bench.report.ResourceMonitor.ProcessCounters;
import io.stratagraph.bench.report.ResourceMonitor.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleBinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The resources that the servers used between two samples.
 *
 * @param unmeasuredProcesses those that missed a sample or restarted, so that the totals are too low
 */
public record ResourceUsage(
        Map<String, Tier> tiers, List<String> unmeasuredProcesses, double generatorCores, Host host) {
    /** The totals of one tier; {@code cores} is CPU seconds per second. */
    public record Tier(
            int processCount,
            double cores,
            double keyReadsPerSecond,
            Map<String, Double> eventsPerSecond,
            double residentBytes,
            double diskBytes) {
        /** Combines the rates with {@code rateFunction}, and the process counts and the sizes with {@code sizeFunction}. */
        private Tier combine(Tier other, DoubleBinaryOperator rateFunction, DoubleBinaryOperator sizeFunction) {
            Map<String, Double> events = new TreeMap<>(eventsPerSecond);
            other.eventsPerSecond.forEach((name, rate) -> events.merge(name, rate, rateFunction::applyAsDouble));
            return new Tier(
                    (int) sizeFunction.applyAsDouble(processCount, other.processCount),
                    rateFunction.applyAsDouble(cores, other.cores),
                    rateFunction.applyAsDouble(keyReadsPerSecond, other.keyReadsPerSecond),
                    events,
                    sizeFunction.applyAsDouble(residentBytes, other.residentBytes),
                    sizeFunction.applyAsDouble(diskBytes, other.diskBytes));
        }
    }

    /**
     * The load generator's host.
     *
     * @param busyCores the CPU seconds per second of all of its processes
     * @param stolenPercent the share of the time of all of its cores that a hypervisor withheld
     */
    public record Host(int coreCount, double busyCores, double stolenPercent) {}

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
            Map<String, Double> eventsPerSecond = new TreeMap<>();
            last.eventCounts()
                    .forEach((event, count) -> eventsPerSecond.put(
                            event, (count - first.eventCounts().getOrDefault(event, 0.0)) / seconds));
            Tier usage = new Tier(
                    1,
                    (last.cpuSeconds() - first.cpuSeconds()) / seconds,
                    (last.keyReadCount() - first.keyReadCount()) / seconds,
                    eventsPerSecond,
                    last.residentBytes(),
                    last.diskBytes());
            tiers.merge(last.tier(), usage, (total, next) -> total.combine(next, Double::sum, Double::sum));
        }
        double generatorCores = (end.generatorCpuSeconds() - start.generatorCpuSeconds())
                / ((end.sampleNanos() - start.sampleNanos()) / 1e9);
        return new ResourceUsage(
                tiers, unmeasuredProcesses, generatorCores, end.host().computeUsageSince(start.host()));
    }

    /** Returns the mean rates and the last sizes of two intervals, of whose total time {@code later} has {@code laterShare}. */
    ResourceUsage append(ResourceUsage later, double laterShare) {
        DoubleBinaryOperator mean = (first, last) -> first + (last - first) * laterShare;
        Map<String, Tier> meanTiers = new TreeMap<>(tiers);
        later.tiers.forEach((name, tier) ->
                meanTiers.merge(name, tier, (first, last) -> first.combine(last, mean, (_, size) -> size)));
        return new ResourceUsage(
                meanTiers,
                Stream.concat(unmeasuredProcesses.stream(), later.unmeasuredProcesses.stream())
                        .distinct()
                        .toList(),
                mean.applyAsDouble(generatorCores, later.generatorCores),
                new Host(
                        host.coreCount,
                        mean.applyAsDouble(host.busyCores, later.host.busyCores),
                        mean.applyAsDouble(host.stolenPercent, later.host.stolenPercent)));
    }

    double getTotal(ToDoubleFunction<Tier> field) {
        return tiers.values().stream().mapToDouble(field).sum();
    }
}
