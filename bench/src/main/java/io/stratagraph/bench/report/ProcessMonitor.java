package io.stratagraph.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads CPU time and memory of local processes from the operating system, for servers without our metrics. */
public final class ProcessMonitor implements ResourceMonitor {
    private static final String RESIDENT_PREFIX = "VmRSS:";

    private final Map<String, Long> pidsByName;

    /** A process belongs to the tier that its name gives without trailing digits. */
    public ProcessMonitor(Map<String, Long> pidsByName) {
        this.pidsByName = pidsByName;
    }

    @Override
    public List<String> getProcessNames() {
        return List.copyOf(pidsByName.keySet());
    }

    @Override
    public Map<String, ProcessCounters> readCounters() {
        Map<String, ProcessCounters> counters = new TreeMap<>();
        pidsByName.forEach((name, pid) -> ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .map(cpuTime -> new ProcessCounters(
                        name.replaceFirst("-?[0-9]+$", ""),
                        System.nanoTime(),
                        cpuTime.toNanos() / 1e9,
                        0,
                        Map.of(),
                        readResidentBytes(pid),
                        0,
                        0))
                .ifPresent(value -> counters.put(name, value)));
        return counters;
    }

    /** Returns 0 where there is no {@code /proc}. */
    private static long readResidentBytes(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                    .filter(line -> line.startsWith(RESIDENT_PREFIX))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")) * 1024)
                    .sum();
        } catch (IOException exception) {
            return 0;
        }
    }
}
