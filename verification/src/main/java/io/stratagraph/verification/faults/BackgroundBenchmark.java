package io.stratagraph.verification.faults;

import io.stratagraph.verification.faults.cluster.ClusterUnderTest;
import io.stratagraph.verification.faults.cluster.Commands;
import io.stratagraph.verification.faults.history.Promise;
import io.stratagraph.verification.faults.scenario.EventLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A {@code bench run} process that loads the cluster during the faults, and checks its own answers. */
final class BackgroundBenchmark implements AutoCloseable {
    private static final Duration WARM_UP = Duration.ofSeconds(15);

    private final Process process;
    private final Path reportFile;

    /** Starts the process and returns after its warm-up. */
    BackgroundBenchmark(ClusterUnderTest cluster, int rate, Duration duration, Path outputDirectory)
            throws IOException, InterruptedException {
        reportFile = outputDirectory.resolve("benchmark.txt");
        String endpoints = cluster.getLauncher().getEndpoints().stream()
                .map(Object::toString)
                .collect(Collectors.joining(","));
        List<String> arguments = new ArrayList<>(List.of(
                "bench",
                "run",
                "--windows",
                "--endpoints=" + endpoints,
                "--rate=" + rate,
                "--warm-up=" + WARM_UP.toSeconds(),
                "--duration=" + duration.toSeconds()));
        arguments.addAll(cluster.getCredentials().toArguments());
        process = Commands.createStratagraphProcess(List.of("-XX:+UseZGC"), arguments)
                .redirectErrorStream(true)
                .redirectOutput(reportFile.toFile())
                .start();
        if (process.waitFor(WARM_UP)) {
            throw new IOException("`bench run` ended during its warm-up; see file=" + reportFile);
        }
    }

    void checkAnswers(EventLog log) throws InterruptedException {
        int exitStatus = process.waitFor();
        log.printEvent(
                "`bench run` ended with exit_status=%d; its report is file=%s".formatted(exitStatus, reportFile));
        if (exitStatus != 0) {
            log.reportViolation(Promise.BENCHMARK_ANSWERS, "`bench run` failed; see file=" + reportFile);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
