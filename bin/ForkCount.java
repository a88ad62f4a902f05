import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

static final int CORES_PER_FORK = 3;

/** A fork has a heap of 3 GiB, and runs one test class at a time, whose clusters have about 5 GiB. */
static final long BYTES_PER_FORK = 8L << 30;

/** Prints how many JVMs bin/test may run at once. The JVM knows a container's limits, which nproc and free do not. */
void main() {
    OperatingSystemMXBean host = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long count = Math.min(host.getAvailableProcessors() / CORES_PER_FORK, host.getTotalMemorySize() / BYTES_PER_FORK);
    IO.println(Math.max(1, count));
}
