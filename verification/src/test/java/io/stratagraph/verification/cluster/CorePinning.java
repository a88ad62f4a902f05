package io.stratagraph.verification.cluster;

import io.stratagraph.verification.faults.cluster.Commands;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * Pins a test JVM, and the processes that it starts, to {@code cluster.coresPerFork} cores that no other fork of the build
 * uses. Nodes have fixed timeouts, so a test would otherwise depend on which classes run beside it.
 */
public final class CorePinning implements LauncherSessionListener {
    private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

    /** Holds the lock on this JVM's cores until it exits. */
    private static FileChannel reservation;

    @Override
    public void launcherSessionOpened(LauncherSession session) {
        int coresPerFork = Integer.getInteger("cluster.coresPerFork", 0);
        if (coresPerFork == 0 || reservation != null) {
            return;
        }
        try {
            String pid = Long.toString(ProcessHandle.current().pid());
            Commands.runTool("taskset", "--all-tasks", "--cpu-list", "--pid", reserveCores(coresPerFork), pid);
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("Cannot pin the JVM to coresPerFork=" + coresPerFork, e);
        }
    }

    private static String reserveCores(int coresPerFork) throws IOException {
        List<String> cores = readAllowedCores();
        int coreCount = Math.min(coresPerFork, cores.size());
        reservation =
                FileChannel.open(Path.of("target", "cores.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        for (int firstIndex = 0; firstIndex + coreCount <= cores.size(); firstIndex += coreCount) {
            if (reservation.tryLock(firstIndex, coreCount, false) != null) {
                return String.join(",", cores.subList(firstIndex, firstIndex + coreCount));
            }
        }
        throw new IOException("Other forks have reserved allowedCores=%s; lower forkCount".formatted(cores));
    }

    private static List<String> readAllowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED_CORES_FIELD))
                .flatMap(line -> Stream.of(
                        line.substring(ALLOWED_CORES_FIELD.length()).strip().split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMap(bounds -> IntStream.rangeClosed(
                                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                        .mapToObj(Integer::toString))
                .toList();
    }
}
