import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** A fork has a heap of 3 GiB, and runs one test class at a time, whose clusters have about 5 GiB. */
static final long BYTES_PER_FORK = 8L << 30;

/** Prints how many JVMs bin/test may run at once, with the cores per JVM as the argument. The JVM knows a container's limits, which nproc and free do not. */
void main(String[] arguments) {
    int coresPerFork = Integer.parseInt(arguments[0]);
    OperatingSystemMXBean host = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long count = Math.min(host.getAvailableProcessors() / coresPerFork, host.getTotalMemorySize() / BYTES_PER_FORK);
    IO.println(Math.max(1, count));
}
