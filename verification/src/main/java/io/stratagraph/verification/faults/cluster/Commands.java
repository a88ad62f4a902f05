package io.stratagraph.verification.faults.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs {@code stratagraph} commands and system tools as processes, as an operator does. */
public final class Commands {
    /** The output is standard output and standard error together. */
    public record Result(int exitStatus, String output) {
        public Result requireSuccess() throws IOException {
            if (exitStatus != 0) {
                throw new IOException("A command ended with exit_status=%d: %s".formatted(exitStatus, output));
            }
            return this;
        }
    }

    private Commands() {}

    public static ProcessBuilder createStratagraphProcess(List<String> javaOptions, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                // A launcher sizes its nodes by this count, which the tests fix.
                "-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors()));
        command.addAll(javaOptions);
        command.add("io.stratagraph.cli.Main");
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }

    public static Result runStratagraph(String... arguments) throws IOException, InterruptedException {
        return runProcess(
                createStratagraphProcess(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"), List.of(arguments)));
    }

    /** Runs a command of the release of {@code launcher}, or of this build if that is null. */
    static Result runRelease(@Nullable Path launcher, List<String> arguments) throws IOException, InterruptedException {
        return launcher == null
                ? runStratagraph(arguments.toArray(String[]::new))
                : runProcess(new ProcessBuilder(Stream.concat(Stream.of(launcher.toString()), arguments.stream())
                        .toList()));
    }

    public static void runTool(String... command) throws IOException, InterruptedException {
        runProcess(new ProcessBuilder(command)).requireSuccess();
    }

    private static Result runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Result(process.waitFor(), output.strip());
    }
}
