package io.stratagraph.server;

import io.stratagraph.server.warmup.DiagnosticCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns freed native memory to Linux when the process outgrows its budgets. RocksDB frees blocks into the arenas of many
 * threads, where glibc keeps them. Trimming blocks allocations, so it is not periodic; see journal/decisions/data-larger-than-memory.md.
 */
final class NativeHeapTrimmer {
    private static final Logger LOG = LoggerFactory.getLogger(NativeHeapTrimmer.class);
    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final Pattern ANONYMOUS_MEMORY = Pattern.compile("RssAnon:\\s*(\\d+) kB");
    private static final Duration POLL_PERIOD = Duration.ofSeconds(2);

    /** Compiled code, classes, stacks and socket buffers. */
    private static final long JVM_NATIVE_BYTES = 512L << 20;

    private final long budgetBytes;
    private final long slackBytes;
    private final Callable<Long> residentBytesReader;
    private final Callable<?> trimAction;
    private long trimmedResidentBytes;

    NativeHeapTrimmer(long budgetBytes, long slackBytes, Callable<Long> residentBytesReader, Callable<?> trimAction) {
        this.budgetBytes = budgetBytes;
        this.slackBytes = slackBytes;
        this.residentBytesReader = residentBytesReader;
        this.trimAction = trimAction;
    }

    /** Starts a thread for the life of the process, on Linux. */
    static void start(long heapBytes, long storeMemoryBytes) {
        NativeHeapTrimmer trimmer = new NativeHeapTrimmer(
                heapBytes + storeMemoryBytes + JVM_NATIVE_BYTES,
                storeMemoryBytes / 2,
                NativeHeapTrimmer::readResidentBytes,
                NativeHeapTrimmer::trimNativeHeap);
        Thread.ofPlatform().name("native-heap-trim").daemon().start(() -> {
            try {
                while (Files.exists(STATUS_FILE)) {
                    Thread.sleep(POLL_PERIOD);
                    trimmer.trimIfNeeded();
                }
            } catch (Exception e) {
                LOG.warn("Freed native memory is no longer returned to the system", e);
            }
        });
    }

    /** Memory that a trim does not release is in use, so only further growth causes the next one. */
    void trimIfNeeded() throws Exception {
        long residentBytes = residentBytesReader.call();
        if (residentBytes > Math.max(budgetBytes, trimmedResidentBytes) + slackBytes) {
            trimAction.call();
            trimmedResidentBytes = residentBytesReader.call();
            LOG.info("Trimmed the native heap from residentBytes={} to {}", residentBytes, trimmedResidentBytes);
        }
    }

    private static long readResidentBytes() throws IOException {
        Matcher match = ANONYMOUS_MEMORY.matcher(Files.readString(STATUS_FILE));
        return match.find() ? Long.parseLong(match.group(1)) << 10 : 0;
    }

    /** Returns the JVM's report. */
    static String trimNativeHeap() throws JMException {
        return DiagnosticCommands.runCommand("systemTrimNativeHeap");
    }
}
