package io.stratagraph.cli.cluster;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Starts a process that outlives this one, as the child of a shell that logs the signal that ends it. Only a parent learns
 * of a SIGKILL, such as that of the kernel's out-of-memory killer.
 */
final class MonitoredProcess {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    /**
     * Both processes ignore SIGHUP. The kernel sends it when the terminal closes, and to a whole process group that is
     * orphaned while one of its members is paused.
     */
    private static final String SCRIPT = """
            trap '' HUP INT
            "$@" >&2 &
            pid=$!
            trap '' TERM
            echo $pid
            wait $pid 2>/dev/null
            status=$?
            if [ $status -gt 128 ]; then
              echo "$(date -u +%Y-%m-%dT%H:%M:%SZ) The process with pid=$pid was ended by signal=SIG$(kill -l $status)" >&2
            fi
            """;

    private MonitoredProcess() {}

    /** Returns the pid once it runs {@code command}, which has arguments, or has ended. */
    static long start(List<String> command, Map<String, String> environment, Path logFile) throws IOException {
        List<String> shellCommand = new ArrayList<>(List.of("/bin/sh", "-c", SCRIPT, "stratagraph-monitor"));
        shellCommand.addAll(command);
        ProcessBuilder builder =
                new ProcessBuilder(shellCommand).redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().putAll(environment);
        Process shell = builder.start();
        shell.getOutputStream().close();
        try (BufferedReader output = shell.inputReader()) {
            String line = output.readLine();
            if (line == null) {
                throw new IOException(
                        "Cannot start executable=%s; see logFile=%s".formatted(command.getFirst(), logFile));
            }
            long pid = Long.parseLong(line);
            // A node is recognized by its command line, which is empty during the exec.
            while (shell.isAlive() && !hasReplacedShell(pid)) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
            return pid;
        }
    }

    private static boolean hasReplacedShell(long pid) {
        String commandLine = ProcessHandle.of(pid)
                .flatMap(process -> process.info().commandLine())
                .orElse("");
        return commandLine.contains(" ") && !commandLine.contains(SCRIPT);
    }
}
