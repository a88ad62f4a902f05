package io.stratagraph.verification.faults.client;

import io.stratagraph.verification.faults.history.Operation;
import io.stratagraph.verification.faults.history.Operation.Row;
import io.stratagraph.verification.faults.history.Operation.Transport;
import io.stratagraph.verification.faults.history.Operation.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;

/**
 * The concurrent clients of one round. Each sends to its own front server, so that a paused server stalls only its
 * clients, and follows some writes with a search through another server.
 */
public final class Clients {
    public enum Mix {
        ALL,
        /** Only blind writes of 100 vertices, and searches for them. */
        REGISTERS
    }

    /** Each request, except an explicit transaction, takes one of these at random. */
    public static final List<Transport> SINGLE_REQUEST_TRANSPORTS =
            List.of(Transport.BYTECODE, Transport.SCRIPT, Transport.HTTP);

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private final FrontConnections connections;
    private final Requests requests;
    private final Recorder recorder;
    private final List<Future<?>> running = new ArrayList<>();
    private volatile boolean isStopping;

    public Clients(FrontConnections connections, String keyPrefix) {
        this.connections = connections;
        this.requests = new Requests(keyPrefix);
        this.recorder = new Recorder(connections);
    }

    /** Returns the key prefixes of the rounds whose vertices no longer have the hash that {@link #readFinalState} returned. */
    public static List<String> findChangedRounds(FrontConnections connections, Map<String, Long> stateHashes)
            throws InterruptedException, TimeoutException {
        List<String> keyPrefixes = new ArrayList<>();
        for (Map.Entry<String, Long> round : stateHashes.entrySet()) {
            if (new Clients(connections, round.getKey()).readFinalState() != round.getValue()) {
                keyPrefixes.add(round.getKey());
            }
        }
        return keyPrefixes;
    }

    /** Creates the round's vertices and gives every register its first value. */
    public void createVertices() throws InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        submitWithRetries(connections, requests::createVertices);
        for (int register = 0; register < Requests.REGISTER_COUNT; register++) {
            Operation write = recorder.execute(0, requests.createRegisterWrite(register));
            while (!write.isOk()) {
                waitForRetry(deadlineNanos, write.error());
                write = recorder.execute(0, requests.createRegisterWrite(register));
            }
        }
    }

    /** Starts clients that together take about {@code stepRate} steps a second; a step is one or two requests. */
    public void start(Mix mix, int clientCount, int stepRate, long seed) {
        ExecutorService executor =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
        Random seeds = new Random(seed);
        long intervalNanos = Duration.ofSeconds(clientCount).toNanos() / stepRate;
        for (int client = 0; client < clientCount; client++) {
            int frontIndex = client % connections.getFrontCount();
            Random random = new Random(seeds.nextLong());
            running.add(executor.submit(() -> {
                while (!isStopping) {
                    long nextNanos = System.nanoTime() + random.nextLong(2 * intervalNanos + 1);
                    runStep(mix, frontIndex, random);
                    Thread.sleep(Duration.ofNanos(nextNanos - System.nanoTime()));
                }
                return null;
            }));
        }
        executor.shutdown();
    }

    public Probe startProbe() {
        return new Probe(connections, requests, recorder);
    }

    public BulkWriter createBulkWriter() {
        return new BulkWriter(connections);
    }

    /** Sends, all at once, two-item appends that together write every item; with {@code retries}, until each succeeds. */
    public List<Future<Operation>> appendToAllItems(int frontIndex, boolean retries) {
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        List<Future<Operation>> appends = new ArrayList<>();
        for (int i = 0; i < Requests.ITEM_SET_COUNT * Requests.ITEM_SET_SIZE; i += 2) {
            int itemSet = i / Requests.ITEM_SET_SIZE;
            List<String> items =
                    requests.getItems(itemSet).subList(i % Requests.ITEM_SET_SIZE, i % Requests.ITEM_SET_SIZE + 2);
            appends.add(executor.submit(() -> {
                long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
                while (true) {
                    Operation append = recorder.execute(frontIndex, requests.createAppend(itemSet, items, 2, 0, false));
                    if (append.isOk() || !retries) {
                        return append;
                    }
                    waitForRetry(deadlineNanos, append.error());
                }
            }));
        }
        executor.shutdown();
        return appends;
    }

    /** Tells the clients to take no further step. */
    public void requestStop() {
        isStopping = true;
    }

    public void stop() throws InterruptedException, ExecutionException {
        requestStop();
        for (Future<?> client : running) {
            client.get();
        }
    }

    /** Reads everything that the round wrote, as part of its history, and returns a hash of the answers. */
    public long readFinalState() throws InterruptedException, TimeoutException {
        long hash = 0;
        for (Operation read : readAllVertices(recorder)) {
            hash = 31 * hash
                    + read.rows().stream()
                            .mapToLong(row -> row.toString().hashCode())
                            .sum();
        }
        return hash;
    }

    /**
     * Reads the round's vertices from a restored cluster. A backup is a snapshot, so the answers enter the history as
     * reads from {@code startNanos} to {@code endNanos}, the interval of {@code backup create}.
     */
    public void recordRestoredState(FrontConnections restored, long startNanos, long endNanos)
            throws InterruptedException, TimeoutException {
        for (Operation read : readAllVertices(new Recorder(restored))) {
            recorder.record(read.withInterval(startNanos, endNanos));
        }
    }

    /** Returns the operations in the order in which they were recorded, without the first {@code fromIndex}. */
    public List<Operation> copyHistory(int fromIndex) {
        return recorder.copyHistory(fromIndex);
    }

    /** Returns when the history has every request that was sent before this call. */
    public void waitForRunningRequests() throws InterruptedException {
        recorder.waitForRunningRequests();
    }

    static List<Object> submitWithRetries(FrontConnections connections, Supplier<Traversal<?, ?>> traversal)
            throws InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            try {
                return connections.submit(0, traversal.get());
            } catch (ExecutionException | TimeoutException | RuntimeException e) {
                waitForRetry(deadlineNanos, e.toString());
            }
        }
    }

    private List<Operation> readAllVertices(Recorder reader) throws InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        List<Operation> reads = new ArrayList<>();
        for (Request request : requests.createFullRead()) {
            Operation read = reader.execute(0, request);
            while (!read.isOk()) {
                waitForRetry(deadlineNanos, read.error());
                read = reader.execute(0, request);
            }
            reads.add(read);
        }
        return reads;
    }

    private void runStep(Mix mix, int frontIndex, Random random) throws InterruptedException {
        int choice = mix == Mix.REGISTERS ? 0 : random.nextInt(10);
        if (choice < 4) {
            runRegisterStep(frontIndex, random);
        } else if (choice < 8) {
            runItemSetStep(frontIndex, random);
        } else {
            runOwnerStep(frontIndex, random);
        }
    }

    private void runRegisterStep(int frontIndex, Random random) throws InterruptedException {
        int register = pickSkewed(random, Requests.REGISTER_COUNT);
        switch (random.nextInt(5)) {
            case 0 -> sendRequest(random, frontIndex, requests.createRegisterRead(register));
            case 1 -> sendRequest(random, frontIndex, requests.createRegisterSearch(register));
            default -> {
                Request write = requests.createRegisterWrite(register);
                if (sendRequest(random, frontIndex, write).isOk() && random.nextInt(3) == 0) {
                    sendRequest(random, pickOtherFront(frontIndex), requests.createValueSearch(write));
                }
            }
        }
    }

    private void runItemSetStep(int frontIndex, Random random) throws InterruptedException {
        int itemSet = pickSkewed(random, Requests.ITEM_SET_COUNT);
        int color = random.nextInt(Requests.COLOR_COUNT);
        switch (random.nextInt(6)) {
            case 0 -> sendRequest(random, frontIndex, requests.createItemSetRead(itemSet, color));
            case 1, 2 -> sendRequest(random, frontIndex, requests.createItemSetSearch(itemSet, color));
            default -> {
                List<String> items = new ArrayList<>(requests.getItems(itemSet));
                Collections.shuffle(items, random);
                int writeCount = 1 + random.nextInt(2);
                // An item that is read but not written exposes write skew.
                int itemCount = writeCount + random.nextInt(2);
                boolean isIdempotent = random.nextInt(4) == 0;
                Request append =
                        requests.createAppend(itemSet, items.subList(0, itemCount), writeCount, color, isIdempotent);
                if (isIdempotent) {
                    recorder.executeRepeatedly(
                            frontIndex, append, List.of(pickTransport(random), pickTransport(random)));
                } else if (random.nextInt(8) == 0) {
                    recorder.execute(frontIndex, append, Transport.TRANSACTION);
                } else {
                    sendRequest(random, frontIndex, append);
                }
            }
        }
    }

    private void runOwnerStep(int frontIndex, Random random) throws InterruptedException {
        int hub = pickSkewed(random, Requests.HUB_COUNT);
        if (random.nextBoolean()) {
            sendRequest(random, frontIndex, requests.createClaim(hub, random.nextInt(Requests.EMAILS_PER_HUB)));
            return;
        }
        List<Row> owners = sendRequest(random, frontIndex, requests.createOwnerRead(hub, random.nextBoolean()))
                .getRows(View.SEARCH);
        if (!owners.isEmpty() && random.nextInt(3) > 0) {
            sendRequest(
                    random,
                    frontIndex,
                    requests.createRelease(
                            hub, owners.get(random.nextInt(owners.size())).key()));
        }
    }

    private Operation sendRequest(Random random, int frontIndex, Request request) throws InterruptedException {
        return recorder.execute(frontIndex, request, pickTransport(random));
    }

    private static Transport pickTransport(Random random) {
        return SINGLE_REQUEST_TRANSPORTS.get(random.nextInt(SINGLE_REQUEST_TRANSPORTS.size()));
    }

    private int pickOtherFront(int frontIndex) {
        return (frontIndex + 1) % connections.getFrontCount();
    }

    /** Favors low indexes, so that some keys are contended. */
    private static int pickSkewed(Random random, int count) {
        return (int) (Math.pow(random.nextDouble(), 2) * count);
    }

    private static void waitForRetry(long deadlineNanos, String error) throws InterruptedException, TimeoutException {
        if (System.nanoTime() > deadlineNanos) {
            throw new TimeoutException(
                    "A request still fails after timeout=%s without faults: %s".formatted(RETRY_TIMEOUT, error));
        }
        Thread.sleep(RETRY_DELAY);
    }
}
