package io.stratagraph.server;

import com.sun.management.OperatingSystemMXBean;
import io.stratagraph.protocol.cluster.NodeRole;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The JVM options of every node, in a deployment, a local cluster or a test. journal/decisions/tail-latency.md has the
 * measurements behind the collector's settings.
 */
public final class JvmOptions {
    private static final double DEFAULT_HEAP_PERCENTAGE = 45;
    private static final long MAX_YOUNG_MEBIBYTES = 1024;
    private static final Path HUGE_PAGE_SETTING = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

    /** Less inlining and fewer loop optimizations about halve the compile time; see journal/decisions/storage-cpu.md and warm-up.md. */
    private static final List<String> COMPILER_OPTIONS = List.of(
            "-XX:InlineSmallCode=1000",
            "-XX:MaxInlineLevel=9",
            "-XX:FreqInlineSize=150",
            "-XX:LoopOptsCount=5",
            "-XX:LoopUnrollLimit=0",
            "-XX:-UseLoopPredicate",
            "-XX:-UseProfiledLoopPredicate");

    /**
     * Unloading classes and code pauses a node for 10 to 50 ms per marking cycle. Queries generate no classes, so both stop growing far
     * below these sizes. Reaching the metaspace's would start a full collection. See journal/decisions/threads-and-ticks.md.
     */
    private static final List<String> NO_UNLOADING_OPTIONS = List.of(
            "-XX:-ClassUnloadingWithConcurrentMark", "-XX:MetaspaceSize=512m", "-XX:ReservedCodeCacheSize=512m");

    private JvmOptions() {}

    /** Prints the options for the arguments of {@code node run}, one per line, for {@code bin/stratagraph}. */
    public static void main(String[] arguments) {
        List<String> options = create(findRole(List.of(arguments)), readVariable("STRATAGRAPH_JAVA_OPTIONS"));
        AotCache.addOptions(findValue(List.of(arguments), "--name"), System.getProperty("java.class.path"), options)
                .forEach(System.out::println);
    }

    /** Returns the options in an environment variable, which white space separates. */
    public static List<String> readVariable(String name) {
        return Pattern.compile("\\S+")
                .matcher(System.getenv().getOrDefault(name, ""))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    /** Returns the memory of the machine, or the limit of the container. */
    public static long getHostMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /**
     * Returns the defaults, followed by {@code overrides}. The defaults suit the heap size and the processor count that
     * {@code overrides} set, or else a node that has the machine to itself.
     */
    public static List<String> create(NodeRole role, List<String> overrides) {
        List<String> options = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseCompactObjectHeaders",
                "-XX:MaxRAMPercentage=" + DEFAULT_HEAP_PERCENTAGE));
        if (role != NodeRole.FRONT) {
            // A front server fails only the query that exhausted the heap.
            options.add("-XX:+ExitOnOutOfMemoryError");
        }
        if (role != NodeRole.INDEX) {
            options.addAll(COMPILER_OPTIONS);
        }
        if (findLast(overrides, "-XX:\\+Use(Serial|Parallel|Z|Shenandoah)GC").isEmpty()) {
            options.addAll(createCollectorOptions(role, overrides));
        }
        if (getProcessorCount(overrides) > 1 && Files.exists(HUGE_PAGE_SETTING)) {
            // Random reads of a large heap miss the TLB. Huge pages would raise the footprint of a small node.
            options.add("-XX:+UseTransparentHugePages");
        }
        options.addAll(overrides);
        return options;
    }

    /** Without a valid {@code --role}, any role will do, since the node then only prints its usage. */
    static NodeRole findRole(List<String> arguments) {
        return Stream.of(NodeRole.values())
                .filter(role -> role.toString().equalsIgnoreCase(findValue(arguments, "--role")))
                .findFirst()
                .orElse(NodeRole.FRONT);
    }

    /** Returns the value of {@code option} in either syntax, or an empty string. */
    private static String findValue(List<String> arguments, String option) {
        Matcher match = Pattern.compile(" " + option + "[= ](\\S+)").matcher(" " + String.join(" ", arguments));
        return match.find() ? match.group(1) : "";
    }

    private static List<String> createCollectorOptions(NodeRole role, List<String> overrides) {
        // With one processor the JVM would select the serial collector, whose pauses grow with the cache.
        List<String> options = new ArrayList<>(List.of("-XX:+UseG1GC"));
        if (getProcessorCount(overrides) == 1) {
            // Hundreds of such nodes may share a host, so the heap starts at its minimum.
            options.add("-XX:InitialRAMPercentage=0");
        } else {
            // Short pauses, and no page faults from a heap that keeps changing its size.
            options.add("-Xmn" + Math.clamp((estimateHeapBytes(overrides) >> 20) / 4, 1, MAX_YOUNG_MEBIBYTES) + "m");
            // On a storage node, nearly all objects that survive two collections also survive the third.
            options.add("-XX:MaxTenuringThreshold=" + (role == NodeRole.STORAGE ? 1 : 2));
            options.add("-XX:MaxHeapFreeRatio=100");
            options.addAll(NO_UNLOADING_OPTIONS);
            if (role == NodeRole.STORAGE) {
                // The JVM lowers this to the maximum heap size.
                options.add("-XX:InitialRAMPercentage=100");
            }
        }
        if (role == NodeRole.STORAGE) {
            // The cache keeps over half of the heap live. By default, that starts one marking cycle after another.
            options.addAll(List.of("-XX:-G1UseAdaptiveIHOP", "-XX:InitiatingHeapOccupancyPercent=66"));
        }
        return options;
    }

    private static int getProcessorCount(List<String> overrides) {
        return findLast(overrides, "-XX:ActiveProcessorCount=([1-9]\\d{0,5})")
                .map(match -> Integer.parseInt(match.group(1)))
                .orElseGet(Runtime.getRuntime()::availableProcessors);
    }

    private static long estimateHeapBytes(List<String> overrides) {
        double percentage = findLast(overrides, "-XX:MaxRAMPercentage=(\\d+\\.?\\d*)")
                .map(match -> Double.parseDouble(match.group(1)))
                .orElse(DEFAULT_HEAP_PERCENTAGE);
        return findLast(overrides, "-(?:Xmx|XX:MaxHeapSize=)(\\d{1,15})([kmgtKMGT]?)")
                .map(match -> Long.parseLong(match.group(1))
                        << (10 * "bkmgt".indexOf(match.group(2).toLowerCase(Locale.ROOT))))
                .orElseGet(() -> (long) (getHostMemoryBytes() * percentage / 100));
    }

    /** The JVM uses the last occurrence of an option. */
    private static Optional<Matcher> findLast(List<String> options, String regex) {
        return options.reversed().stream()
                .map(Pattern.compile(regex)::matcher)
                .filter(Matcher::matches)
                .findFirst();
    }
}
