package io.stratagraph.runtime.net;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The loops of one node, and the threads that run them. Thread-safe.
 *
 * <p>The first loops own the node's RPC sockets, and keep their threads. So does each loop with channels of its own. The others share
 * those threads while the {@link ThreadPolicy} finds that the load allows it.
 */
public final class LoopGroup implements AutoCloseable {
    /** Fewer socket loops mean fewer hand-overs, since the frames of one poll reach each other loop together. */
    private static final int LOOPS_PER_SOCKET_LOOP = 4;

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    final TickSchedule ticks = new TickSchedule();

    private final Executor backgroundExecutor;
    private final boolean isStateful;
    private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();
    private volatile int threadCount;
    private long lastCpuNanos;
    private long cpuNanosPerThread;

    /** The first of a stateful node's several loops gets few requests, and always shares the thread of the second. */
    public LoopGroup(Executor backgroundExecutor, boolean isStateful) {
        this.backgroundExecutor = backgroundExecutor;
        this.isStateful = isStateful;
    }

    /** All loops must be added before the first is used. {@code uncaughtHandler} receives whatever a task throws. */
    public NettyLoop addLoop(String name, Consumer<Throwable> uncaughtHandler) {
        loops.add(new NettyLoop(new LoopThread(name, ticks), backgroundExecutor, uncaughtHandler));
        threadCount = listWorkerLoops().size();
        return loops.getLast();
    }

    /** Creates a loop outside the group, which the caller closes. */
    public NettyLoop createSeparateLoop(String name, Consumer<Throwable> uncaughtHandler) {
        return new NettyLoop(new LoopThread(name, new TickSchedule()), backgroundExecutor, uncaughtHandler);
    }

    /** Lets the thread count follow the load. Only the first {@code pinnedLoopCount} loops may have channels of their own. */
    public void startSharingThreads(int pinnedLoopCount) {
        List<NettyLoop> workers = listWorkerLoops();
        ThreadPolicy policy =
                new ThreadPolicy(Math.max(pinnedLoopCount, listSocketLoops().size()), workers.size());
        NettyLoop firstWorker = workers.getFirst();
        if (loops.size() > policy.getThreadCount()) {
            firstWorker.execute(() -> firstWorker.scheduleRepeating(WINDOW_NANOS, new LoadSampler(policy)));
        }
    }

    /** Returns the number of threads that run the loops. */
    public int getThreadCount() {
        return threadCount;
    }

    @Override
    public void close() {
        loops.forEach(NettyLoop::close);
    }

    List<NettyLoop> listSocketLoops() {
        return listWorkerLoops().subList(0, countSocketLoops());
    }

    int countSocketLoops() {
        return Math.ceilDiv(loops.size() - getFirstWorkerIndex(), LOOPS_PER_SOCKET_LOOP);
    }

    /** Returns a clock that advances by the mean CPU time of the threads that run the loops. */
    synchronized long getCpuNanosPerThread() {
        long cpuNanos = loops.stream().mapToLong(NettyLoop::getCpuNanos).sum();
        cpuNanosPerThread += (cpuNanos - lastCpuNanos) / threadCount;
        lastCpuNanos = cpuNanos;
        return cpuNanosPerThread;
    }

    /** Deals the loops to the threads of the first {@code count} of them. */
    void setThreadCount(int count) {
        threadCount = count;
        List<NettyLoop> workers = listWorkerLoops();
        for (int index = 0; index < workers.size(); index++) {
            workers.get(index).moveTo(workers.get(index % count).ownThread);
        }
        loops.getFirst().moveTo(workers.getFirst().ownThread);
    }

    private List<NettyLoop> listWorkerLoops() {
        return loops.subList(getFirstWorkerIndex(), loops.size());
    }

    private int getFirstWorkerIndex() {
        return isStateful && loops.size() > 1 ? 1 : 0;
    }

    private final class LoadSampler implements Runnable {
        private final ThreadPolicy policy;
        private final long[] startBusyNanos = new long[loops.size()];
        private final long[] startBackgroundNanos = new long[loops.size()];
        private long startNanos = System.nanoTime();

        LoadSampler(ThreadPolicy policy) {
            this.policy = policy;
        }

        @Override
        public void run() {
            long windowNanos = System.nanoTime() - startNanos;
            startNanos += windowNanos;
            double[] utilizations = new double[startBusyNanos.length];
            double foregroundUtilization = 0;
            for (int index = 0; index < startBusyNanos.length; index++) {
                long busyNanos = loops.get(index).getIterationNanos() - startBusyNanos[index];
                startBusyNanos[index] += busyNanos;
                utilizations[index] = Math.min(1, (double) busyNanos / windowNanos);
                long backgroundNanos = loops.get(index).ownThread.getBackgroundNanos() - startBackgroundNanos[index];
                startBackgroundNanos[index] += backgroundNanos;
                foregroundUtilization =
                        Math.max(foregroundUtilization, (double) (busyNanos - backgroundNanos) / windowNanos);
            }
            policy.recordWindow(foregroundUtilization, utilizations);
            setThreadCount(policy.getThreadCount());
        }
    }
}
