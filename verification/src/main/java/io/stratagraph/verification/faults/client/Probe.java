package io.stratagraph.verification.faults.client;

import io.stratagraph.model.ElementId;
import io.stratagraph.verification.faults.history.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures latency in an open loop: it writes, reads and searches for the registers in turn, on a fixed schedule.
 * Latency counts from the intended send time and includes retries on the next front servers. Every attempt is also part
 * of the history.
 */
public final class Probe implements AutoCloseable {
    public enum RequestClass {
        WRITE(30),
        READ(20),
        SEARCH(20);

        /** The workload's p99 limit. */
        public final int limitMillis;

        RequestClass(int limitMillis) {
            this.limitMillis = limitMillis;
        }
    }

    public record Sample(RequestClass requestClass, int register, long intendedNanos, long endNanos, boolean isOk) {
        /** A request that failed for good misses every limit. */
        public double getLatencyMillis() {
            return isOk ? (endNanos - intendedNanos) / 1e6 : Double.POSITIVE_INFINITY;
        }
    }

    private static final int RATE_PER_CLASS = 500;
    private static final int MAX_RETRY_COUNT = 3;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final FrontConnections connections;
    private final Requests requests;
    private final Recorder recorder;
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private final Queue<Long> openRequestNanos = new ConcurrentLinkedQueue<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Thread scheduler = Thread.ofPlatform().daemon().unstarted(this::scheduleRequests);
    private volatile boolean isClosed;
    private volatile String excludedFront = "";

    Probe(FrontConnections connections, Requests requests, Recorder recorder) {
        this.connections = connections;
        this.requests = requests;
        this.recorder = recorder;
        scheduler.start();
    }

    /** Sends nothing more to this front server, as a load balancer does after a failed health check. */
    public void excludeFront(String name) {
        excludedFront = name;
    }

    /** Returns the completed requests of one class that were due in the interval. */
    public List<Sample> getSamples(RequestClass requestClass, long fromNanos, long untilNanos) {
        return samples.stream()
                .filter(sample -> sample.requestClass() == requestClass
                        && sample.intendedNanos() >= fromNanos
                        && sample.intendedNanos() < untilNanos)
                .toList();
    }

    public int getSlot(Sample sample) {
        return ElementId.of(requests.getRegister(sample.register())).getSlot();
    }

    /** Returns when every request that was due before {@code untilNanos}, which has passed, has completed. */
    public void waitForSamples(long untilNanos) throws InterruptedException {
        while (openRequestNanos.stream().anyMatch(intendedNanos -> intendedNanos < untilNanos)) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns when every request has completed. */
    @Override
    public void close() throws InterruptedException {
        isClosed = true;
        scheduler.join();
        executor.close();
    }

    private void scheduleRequests() {
        long startNanos = System.nanoTime();
        for (int requestIndex = 0; !isClosed; requestIndex++) {
            long intendedNanos =
                    startNanos + requestIndex * Duration.ofSeconds(1).toNanos() / RATE_PER_CLASS;
            LockSupport.parkNanos(intendedNanos - System.nanoTime());
            for (RequestClass requestClass : RequestClass.values()) {
                // Reads are offset from writes, so that they do not always meet a pending write.
                int position =
                        requestClass == RequestClass.WRITE ? requestIndex : requestIndex + Requests.REGISTER_COUNT / 2;
                openRequestNanos.add(intendedNanos);
                var _ = executor.submit(() -> {
                    try {
                        return samples.add(measureRequest(requestClass, position, intendedNanos));
                    } finally {
                        openRequestNanos.remove(intendedNanos);
                    }
                });
            }
        }
    }

    private Sample measureRequest(RequestClass requestClass, int position, long intendedNanos)
            throws InterruptedException {
        int register = position % Requests.REGISTER_COUNT;
        int frontIndex = position + position / Requests.REGISTER_COUNT;
        for (int retryCount = 0; ; retryCount++) {
            do {
                frontIndex = (frontIndex + 1) % connections.getFrontCount();
            } while (connections.getFrontName(frontIndex).equals(excludedFront));
            Request request = switch (requestClass) {
                case WRITE -> requests.createRegisterWrite(register);
                case READ -> requests.createRegisterRead(register);
                case SEARCH -> requests.createRegisterSearch(register);
            };
            Operation attempt = recorder.execute(frontIndex, request);
            if (attempt.isOk() || retryCount == MAX_RETRY_COUNT) {
                return new Sample(requestClass, register, intendedNanos, attempt.endNanos(), attempt.isOk());
            }
        }
    }
}
