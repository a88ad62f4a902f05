package io.stratagraph.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stratagraph.server.warmup.DiagnosticCommands;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the pages of the heap shortly before G1 first uses them. On a virtual machine, the page faults of one region can add 20 ms
 * to a pause. {@code -XX:+AlwaysPreTouch} would instead delay each start and make the whole heap resident; see
 * journal/decisions/storage-cpu.md.
 *
 * <p>G1 takes old regions from the low end of the heap and young ones from the high end. Mapping a page never changes its contents.
 */
final class HeapPreToucher {
    private static final Logger LOG = LoggerFactory.getLogger(HeapPreToucher.class);
    private static final Pattern HEAP_RANGE =
            Pattern.compile("garbage-first heap[^\\[]*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");
    private static final Duration POLL_PERIOD = Duration.ofMillis(200);
    private static final int MADV_POPULATE_WRITE = 23;

    /** One huge page. A call holds a lock on the address space, so it must be short. */
    private static final long STEP_BYTES = 2 << 20;

    private static final int MARGINS_PER_HEAP = 48;

    private final long startAddress;
    private final long endAddress;
    private final List<MemoryPoolMXBean> oldPools = findPools("G1 Old Gen");
    private final List<MemoryPoolMXBean> youngPools = findPools("G1 (Eden|Survivor) Space");
    private final MethodHandle madvise = linkMadvise();

    /** The mapped bytes at each end of the heap; their sum is at most its size. */
    private long lowBytes;

    private long highBytes;

    private HeapPreToucher(long startAddress, long endAddress) {
        this.startAddress = startAddress;
        this.endAddress = endAddress;
    }

    /** Starts a thread that ends when the whole heap is mapped, or at once if the JVM or the kernel is unsuitable. */
    static void start() {
        Thread.ofPlatform().name("heap-pre-touch").daemon().start(() -> {
            try {
                HeapPreToucher toucher = tryCreate();
                while (toucher != null && toucher.mapAheadOfUse()) {
                    Thread.sleep(POLL_PERIOD);
                }
            } catch (JMException | InterruptedException | RuntimeException e) {
                LOG.info("The heap's pages are mapped on first use: {}", e.toString());
            }
        });
    }

    /** Returns null unless the process runs on Linux, with a G1 heap that is committed in full. */
    private static @Nullable HeapPreToucher tryCreate() throws JMException {
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        if (heap.getCommitted() < heap.getMax()
                || !System.getProperty("os.name").equals("Linux")) {
            return null;
        }
        Matcher range = HEAP_RANGE.matcher(DiagnosticCommands.runCommand("gcHeapInfo"));
        return range.find()
                ? new HeapPreToucher(Long.parseLong(range.group(1), 16), Long.parseLong(range.group(2), 16))
                : null;
    }

    /** Returns false if nothing is left to map, or the kernel is older than Linux 5.14. */
    private boolean mapAheadOfUse() {
        long heapBytes = endAddress - startAddress;
        long marginBytes = heapBytes / MARGINS_PER_HEAP;
        long oldBytes = sumUsedBytes(oldPools) + marginBytes;
        long youngBytes = sumUsedBytes(youngPools) + marginBytes;
        while (lowBytes + highBytes + STEP_BYTES <= heapBytes) {
            if (lowBytes >= oldBytes && highBytes >= youngBytes) {
                return true;
            }
            long address;
            if (oldBytes - lowBytes > youngBytes - highBytes) {
                address = startAddress + lowBytes;
                lowBytes += STEP_BYTES;
            } else {
                highBytes += STEP_BYTES;
                address = endAddress - highBytes;
            }
            if (!tryMapStep(address)) {
                return false;
            }
        }
        return false;
    }

    private static List<MemoryPoolMXBean> findPools(String nameRegex) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().matches(nameRegex))
                .toList();
    }

    private static long sumUsedBytes(List<MemoryPoolMXBean> pools) {
        return pools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    }

    private boolean tryMapStep(long address) {
        try {
            return (int) madvise.invokeExact(address, STEP_BYTES, MADV_POPULATE_WRITE) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call madvise for address=%x".formatted(address), e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkMadvise() {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    }
}
