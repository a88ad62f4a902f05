package io.stratagraph.verification.faults.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Pauses and resumes a node's process. */
public final class ProcessSignals {
    private ProcessSignals() {}

    /** Returns once every thread has stopped. On a busy host, threads still answer requests after {@code kill} has returned. */
    public static void pauseProcess(long pid) throws IOException, InterruptedException {
        sendSignal("STOP", pid);
        waitUntilStopped(pid);
    }

    public static void resumeProcess(long pid) throws IOException, InterruptedException {
        sendSignal("CONT", pid);
    }

    private static void sendSignal(String signal, long pid) throws IOException, InterruptedException {
        if (pid <= 0) {
            throw new IllegalArgumentException("pid=%d would signal a process group".formatted(pid));
        }
        Commands.runTool("sh", "-c", "kill -s %s %d".formatted(signal, pid));
    }

    /** A thread finishes its system call before it stops, and may still change files until then. */
    static void waitUntilStopped(long pid) throws IOException, InterruptedException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
            for (Path thread : threads.toList()) {
                while (isThreadRunning(thread)) {
                    Thread.sleep(1);
                }
            }
        }
    }

    private static boolean isThreadRunning(Path thread) {
        try {
            return Files.readString(thread.resolve("stat")).matches("(?s).*\\) [RSD] .*");
        } catch (IOException e) {
            return false;
        }
    }
}
