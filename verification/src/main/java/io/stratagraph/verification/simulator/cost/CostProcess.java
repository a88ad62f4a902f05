package io.stratagraph.verification.simulator.cost;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.stratagraph.bench.data.Mix;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Counts the costs of every mix in a JVM of its own, whose options keep the allocated bytes equal on every host. */
final class CostProcess {
    /** Without the optimizing compiler, no allocation is removed, whenever a method happens to be compiled. */
    private static final List<String> JAVA_OPTIONS = List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=2",
            "-Xms512m",
            "-Xmx1g",
            "-Xlog:disable",
            "--sun-misc-unsafe-memory-access=allow",
            "--enable-native-access=ALL-UNNAMED",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=error");

    private CostProcess() {}

    /** Throws if an answer is wrong or a request fails. */
    static CostTable countCosts(long seed, boolean hasFrontCache, List<String> furtherJavaOptions)
            throws IOException, InterruptedException {
        Path tableFile = Files.createTempFile("stratagraph-costs-", ".txt");
        try {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString()));
            command.addAll(JAVA_OPTIONS);
            command.addAll(furtherJavaOptions);
            command.addAll(List.of(
                    "-cp",
                    System.getProperty("java.class.path"),
                    CostProcess.class.getName(),
                    Long.toString(seed),
                    tableFile.toString(),
                    Boolean.toString(hasFrontCache)));
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.waitFor() != 0) {
                throw new IllegalStateException(
                        "Counting the costs ended with exitStatus=%d:%n%s".formatted(process.exitValue(), output));
            }
            return CostTable.parseText(Files.readString(tableFile));
        } finally {
            Files.delete(tableFile);
        }
    }

    /** Takes the seed, the file to which it writes the table, and whether the front servers have caches. */
    public static void main(String[] arguments) throws ExecutionException, InterruptedException {
        FutureTask<Path> task = new FutureTask<>(() -> {
            Map<String, Map<Cost, Double>> rows = new LinkedHashMap<>();
            for (Mix mix : Mix.values()) {
                rows.putAll(new CostRun(mix, Long.parseLong(arguments[0]), Boolean.parseBoolean(arguments[2]))
                        .countCosts());
            }
            return Files.writeString(Path.of(arguments[1]), new CostTable(rows).formatText());
        });
        // Netty caches buffers and objects only for its own kind of thread, which every real event loop has.
        new FastThreadLocalThread(task).start();
        task.get();
    }
}
