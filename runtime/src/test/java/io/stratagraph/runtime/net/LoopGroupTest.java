package io.stratagraph.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.WorkClass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs real threads, whose number changes thousands of times a second, as does whether they tick. */
class LoopGroupTest {
    private static final int LOOP_COUNT = 4;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Codec<byte[]> BYTES = Codec.of(ByteWriter::writeBytes, ByteReader::readBytes);

    /** A request starts with the index of its target loop, that of its source loop and a sequence number. */
    private static final RpcMethod<byte[], byte[]> ECHO =
            new RpcMethod<>(200, "echo", BYTES, BYTES).withPartition(request -> request[0]);

    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private final List<Node> nodes = new ArrayList<>();

    private final class Node {
        final LoopGroup group = new LoopGroup(ForkJoinPool.commonPool(), false);
        final RpcTransport transport = new RpcTransport(
                new TransportSecurity(new byte[] {1}, null),
                new RpcMetrics(new SimpleMeterRegistry()),
                1_000_000,
                group);
        final List<NettyRpc> endpoints = IntStream.range(0, LOOP_COUNT)
                .mapToObj(index ->
                        transport.addEndpoint(group.addLoop("loop-" + index, failures::add), new MemoryPool(1 << 30)))
                .toList();

        Node() {
            // Only a thread that may have sockets ticks.
            assertThat(endpoints.getFirst().loop.getNettyLoop()).isNotNull();
            nodes.add(this);
        }
    }

    @AfterEach
    void closeNodes() {
        nodes.forEach(node -> node.transport.close());
        assertThat(failures).isEmpty();
    }

    @Test
    void runsEachTaskOnceInOrderAndAloneWhileItsLoopMoves() {
        List<TaskChecker> checkers = new Node()
                .endpoints.stream()
                        .map(endpoint -> new TaskChecker(endpoint.loop))
                        .toList();
        for (int index = 0; index < LOOP_COUNT; index++) {
            TaskChecker sender = checkers.get(index);
            TaskChecker receiver = checkers.get((index + 1) % LOOP_COUNT);
            sender.loop.execute(() -> sender.runStep(receiver));
        }

        changeThreadsUntil(checkers.stream().map(checker -> checker.finished).toList());

        assertThat(checkers.getFirst().threads).hasSize(1);
        assertThat(checkers.getLast().threads).hasSizeGreaterThan(1);
    }

    /** The large requests fill the sockets, so writes alternate between the loops' own threads and Netty's queue. */
    @Test
    void deliversTheMessagesOfEachLoopWholeAndInOrder() {
        Node server = new Node();
        for (int index = 0; index < LOOP_COUNT; index++) {
            int[] lastNumbers = new int[LOOP_COUNT];
            server.endpoints.get(index).bindPartition(index);
            server.endpoints.get(index).register(ECHO, (_, request) -> {
                int number = ByteBuffer.wrap(request).getInt(2);
                assertThat(number).isGreaterThan(lastNumbers[request[1]]);
                lastNumbers[request[1]] = number;
                // The first loop reads the sockets.
                LockSupport.parkNanos(request[0] == 0 && number % 50 == 0 ? 20_000_000 : 0);
                return CompletableFuture.completedFuture(request);
            });
        }
        NodeAddress address = server.transport.listen(new NodeAddress("127.0.0.1", 0), List.of());
        Node client = new Node();

        changeThreadsUntil(IntStream.range(0, LOOP_COUNT)
                .mapToObj(index -> Futures.callOnLoop(
                        client.endpoints.get(index).loop,
                        () -> sendRequests(client.endpoints.get(index), index, address, 1)))
                .toList());
    }

    private static CompletableFuture<Void> sendRequests(
            NettyRpc rpc, int sourceIndex, NodeAddress address, int firstNumber) {
        SplittableRandom random = new SplittableRandom(firstNumber * LOOP_COUNT + sourceIndex);
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        for (int number = firstNumber; number < firstNumber + 50; number++) {
            byte[] request = new byte[6 + random.nextInt(firstNumber % 4 == 1 ? 200_000 : 100)];
            random.nextBytes(request);
            ByteBuffer.wrap(request)
                    .put((byte) random.nextInt(LOOP_COUNT))
                    .put((byte) sourceIndex)
                    .putInt(number);
            calls.add(rpc.call(address, ECHO, request, TIMEOUT.toNanos())
                    .thenAccept(response ->
                            assertThat(Arrays.equals(response, request)).isTrue()));
        }
        return Futures.collectAll(calls)
                .thenCompose(_ -> firstNumber > 2000
                        ? CompletableFuture.completedFuture(null)
                        : sendRequests(rpc, sourceIndex, address, firstNumber + 50));
    }

    private void changeThreadsUntil(List<CompletableFuture<Void>> results) {
        CompletableFuture<?> all = Futures.collectAll(results);
        SplittableRandom random = new SplittableRandom(1);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!all.isDone() && failures.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            for (Node node : nodes) {
                node.group.setThreadCount(1 + random.nextInt(LOOP_COUNT));
                node.group.ticks.followSendInterval(random.nextInt(4) == 0 ? TickSchedule.MIN_SEND_INTERVAL_NANOS : 0);
            }
            LockSupport.parkNanos(200_000);
        }
        assertThat(failures).isEmpty();
        assertThat(all).isCompleted();
    }

    /** Each step is started by the previous one in another way, so a lost task or wake-up stops the chain. Confined to its loop. */
    private static final class TaskChecker {
        private static final int MIN_STEP_COUNT = 10_000;

        final NettyLoop loop;
        final CompletableFuture<Void> finished = new CompletableFuture<>();
        final Set<Thread> threads = ConcurrentHashMap.newKeySet();
        private final AtomicBoolean isRunning = new AtomicBoolean();
        private int stepCount;
        private int receivedCount;

        TaskChecker(NettyLoop loop) {
            this.loop = loop;
        }

        void runStep(TaskChecker receiver) {
            runAlone(() -> {
                int number = stepCount++;
                receiver.loop.execute(() -> receiver.runAlone(
                        () -> assertThat(receiver.receivedCount++).isEqualTo(number)));
                if (stepCount == MIN_STEP_COUNT) {
                    finished.complete(null);
                    return;
                }
                Cancellable timer = loop.schedule(0, () -> {
                    throw new AssertionError("The timer of step=%d ran after its cancellation".formatted(number));
                });
                timer.cancel();
                Runnable next = () -> runStep(receiver);
                switch (number % 6) {
                    case 0 -> loop.execute(next);
                    case 1 -> loop.execute(WorkClass.SHORT_READ, next);
                    case 2 -> loop.execute(WorkClass.BACKGROUND, next);
                    case 3 -> loop.runBeforeFlush(next);
                    case 4 -> loop.schedule(100_000, next);
                    default -> receiver.loop.execute(() -> loop.execute(next));
                }
            });
        }

        private void runAlone(Runnable task) {
            assertThat(isRunning.getAndSet(true)).isFalse();
            loop.checkOnLoop();
            threads.add(Thread.currentThread());
            task.run();
            isRunning.set(false);
        }
    }
}
