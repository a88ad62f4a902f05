package io.stratagraph.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * The time that the cores of this host have spent since its boot, in clock ticks.
 *
 * @param stolenTicks the time in which a hypervisor ran something else, although a core had work
 */
public record HostCpuTime(int coreCount, long totalTicks, long busyTicks, long stolenTicks) {
    private static final int IDLE_COLUMN = 3;
    private static final int IO_WAIT_COLUMN = 4;
    private static final int STEAL_COLUMN = 7;

    /** Returns zeros where there is no {@code /proc}. */
    static HostCpuTime readCounters() {
        try {
            return parseCounters(Files.readAllLines(Path.of("/proc/stat")));
        } catch (IOException exception) {
            return new HostCpuTime(0, 0, 0, 0);
        }
    }

    /** The columns after the stolen time count guests, which the user time already includes. */
    static HostCpuTime parseCounters(List<String> lines) {
        long[] ticks = Arrays.stream(lines.getFirst().split(" +", -1))
                .skip(1)
                .limit(STEAL_COLUMN + 1)
                .mapToLong(Long::parseLong)
                .toArray();
        long totalTicks = Arrays.stream(ticks).sum();
        return new HostCpuTime(
                (int) lines.stream().filter(line -> line.matches("cpu[0-9].*")).count(),
                totalTicks,
                totalTicks - ticks[IDLE_COLUMN] - ticks[IO_WAIT_COLUMN] - ticks[STEAL_COLUMN],
                ticks[STEAL_COLUMN]);
    }

    ResourceUsage.Host computeUsageSince(HostCpuTime start) {
        double elapsedTicks = (double) (totalTicks - start.totalTicks);
        return new ResourceUsage.Host(
                coreCount,
                coreCount * RunReport.divide((double) (busyTicks - start.busyTicks), elapsedTicks),
                100 * RunReport.divide((double) (stolenTicks - start.stolenTicks), elapsedTicks));
    }
}
