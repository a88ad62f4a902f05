package io.stratagraph.server;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.stratagraph.protocol.cluster.NodeInfo;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** The resources that this process uses, as the operating system counts them. */
final class ProcessMetrics {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");

    private ProcessMetrics() {}

    static void register(MeterRegistry registry, NodeInfo node) {
        Gauge.builder("stratagraph.node", () -> 1)
                .tags("name", node.name(), "role", node.role().toString())
                .description("Always 1, with the node's name and role")
                .register(registry);
        FunctionCounter.builder("process.cpu.seconds", ProcessHandle.current(), ProcessMetrics::getCpuSeconds)
                .description("User and system CPU time of the process")
                .register(registry);
        Gauge.builder("process.resident.memory.bytes", ProcessMetrics::readResidentBytes)
                .description("Resident memory of the process")
                .register(registry);
    }

    static void registerDataDirectory(MeterRegistry registry, Path directory) {
        Gauge.builder("stratagraph.data.directory.bytes", () -> sumFileSizes(directory.toFile()))
                .description("Size of the files in the data directory")
                .register(registry);
    }

    private static double getCpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    }

    /** Returns NaN on a system without {@code /proc}. */
    private static double readResidentBytes() {
        try (Stream<String> lines = Files.lines(STATUS_FILE)) {
            return lines.filter(line -> line.startsWith("VmRSS:"))
                    .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024.0)
                    .sum();
        } catch (IOException e) {
            return Double.NaN;
        }
    }

    /** Uses {@link File}, which reports a file that is deleted meanwhile as empty instead of failing. */
    private static long sumFileSizes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(ProcessMetrics::sumFileSizes).sum();
    }
}
