package io.stratagraph.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ClusterId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.net.TlsFiles;
import io.stratagraph.runtime.work.WorkClass;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "ioThreadCount={0}")
@ValueSource(ints = {0, 2})
class RpcTest {
    private static final Codec<byte[]> BYTES = Codec.of(ByteWriter::writeBytes, ByteReader::readBytes);
    private static final RpcMethod<byte[], byte[]> ECHO = new RpcMethod<>(200, "echo", BYTES, BYTES);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final NodeAddress ANY_PORT = new NodeAddress("127.0.0.1", 0);

    private final List<ProcessRuntime> processes = new ArrayList<>();
    private final AtomicInteger requestCount = new AtomicInteger();

    @Parameter
    int ioThreadCount;

    @TempDir
    Path directory;

    @AfterEach
    void closeProcesses() {
        processes.forEach(ProcessRuntime::close);
    }

    @Test
    void matchesResponsesOfAllSizesToTheirCalls() {
        NodeAddress server = startEcho(startRuntime("secret", null));
        NettyRuntime client = startRuntime("secret", null);
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> requests = new ArrayList<>();
        for (int i = 0; i < 5000; i++) {
            byte[] request = new byte[i % 1000 == 7 ? 6 << 20 : random.nextInt(300)];
            random.nextBytes(request);
            requests.add(request);
        }
        List<byte[]> responses = Futures.callOnLoop(
                        client.getLoop(),
                        () -> Futures.collectAll(requests.stream()
                                .map(request -> client.getRpc().call(server, ECHO, request, TIMEOUT_NANOS))
                                .toList()))
                .join();
        assertThat(Arrays.deepEquals(responses.toArray(), requests.toArray())).isTrue();
    }

    /** The client's background class gets no turn for the responses: they all follow a task that has not run. */
    @Test
    void keepsFewBytesOfResponsesWaitingForTheirWorkClass() {
        NodeAddress server = startEcho(startRuntime("secret", null));
        NettyRuntime client = startRuntime("secret", null);
        AtomicInteger responseCount = new AtomicInteger();
        CompletableFuture<Integer> countAfterBacklog = new CompletableFuture<>();

        client.getLoop().execute(() -> {
            for (int task = 0; task < 30_000; task++) {
                client.getLoop()
                        .execute(
                                WorkClass.BACKGROUND,
                                () -> LockSupport.parkNanos(responseCount.get() < 12 ? 1_000_000 : 0));
            }
            client.getLoop().execute(WorkClass.BACKGROUND, () -> countAfterBacklog.complete(responseCount.get()));
            for (int call = 0; call < 20; call++) {
                client.getRpc()
                        .call(server, ECHO.withWorkClass(WorkClass.BACKGROUND), new byte[1 << 20], 4 * TIMEOUT_NANOS)
                        .thenRun(responseCount::incrementAndGet);
            }
        });

        assertThat(countAfterBacklog.join()).isGreaterThanOrEqualTo(12);
    }

    @Test
    void sendsTheMessagesOfOneIterationInOneFrame() {
        NodeAddress server = startEcho(startRuntime("secret", null));
        NettyRuntime client = startRuntime("secret", null);
        callServer(client, server, TIMEOUT_NANOS).join();
        CompletableFuture<byte[]> last = new CompletableFuture<>();
        client.getLoop().execute(() -> {
            client.getRpc().send(server, ECHO, new byte[1]);
            client.getLoop()
                    .runBeforeFlush(() ->
                            Futures.forward(client.getRpc().call(server, ECHO, new byte[1], TIMEOUT_NANOS), last));
        });
        last.join();
        assertThat(requestCount).hasValue(3);
        assertThat(client.getMeterRegistry()
                        .get("stratagraph.rpc.sent.frames")
                        .functionCounter()
                        .count())
                .isEqualTo(2);
    }

    @Test
    void passesErrorCodesToTheCaller() {
        NettyRuntime server = startRuntime("secret", null);
        server.getRpc().register(ECHO, (peer, request) -> {
            throw StratagraphException.constraintViolation("duplicate");
        });
        assertThatThrownBy(callServer(
                        startRuntime("secret", null), server.listen(ANY_PORT, ioThreadCount), TIMEOUT_NANOS)::join)
                .cause()
                .isInstanceOf(StratagraphException.class)
                .hasMessage("CONSTRAINT_VIOLATION: duplicate");
    }

    @Test
    void reportsWhatTheCallerMayConclude() {
        NettyRuntime server = startRuntime("secret", null);
        NettyRuntime client = startRuntime("secret", null);
        NodeAddress address = server.listen(ANY_PORT, ioThreadCount);
        CompletableFuture<NodeAddress> closed = new CompletableFuture<>();
        client.getRpc().addOutboundCloseListener(closed::complete);
        assertFailsAs(RpcException.Kind.NOT_SENT, callServer(client, address, TIMEOUT_NANOS));
        server.getRpc().register(ECHO, (peer, request) -> new CompletableFuture<>());
        CompletableFuture<byte[]> pendingCall = callServer(client, address, TIMEOUT_NANOS);
        assertFailsAs(RpcException.Kind.TIMEOUT, callServer(client, address, 1));
        server.failNode("disk is full", null);
        assertFailsAs(RpcException.Kind.CONNECTION_LOST, pendingCall);
        assertThat(closed.join()).isEqualTo(address);
        assertFailsAs(RpcException.Kind.NOT_SENT, callServer(client, address, TIMEOUT_NANOS));
    }

    @Test
    void routesCallsAndOrderedPartialResponsesBetweenAllLoopsOverOneConnection() {
        int loopCount = 3;
        RpcMethod<Integer, Integer> count =
                RpcMethod.of(201, "count", Integer.class, Integer.class).withPartition(limit -> limit % loopCount);
        NettyRuntime server = startProcess("secret", null).createRuntime("server", null, loopCount);
        Set<Long> connectionIds = ConcurrentHashMap.newKeySet();
        for (NettyRuntime runtime : server.getLoopRuntimes()) {
            int loopIndex = server.getLoopRuntimes().indexOf(runtime);
            runtime.getRpc().bindPartition(loopIndex);
            runtime.getRpc().register(count, (peer, limit) -> {
                connectionIds.add(peer.getConnectionId());
                AtomicInteger next = new AtomicInteger();
                return runtime.getLoop()
                        .runInSlices(peer.getContext(), _ -> {
                            peer.sendPartialResponse(count, next.get());
                            return next.getAndIncrement() == limit;
                        })
                        .thenApply(_ -> loopIndex);
            });
        }
        NodeAddress address = server.listen(ANY_PORT, ioThreadCount);
        NettyRuntime client = startProcess("secret", null).createRuntime("client", null, loopCount);
        SplittableRandom random = new SplittableRandom(1);
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        for (int call = 0; call < 30_000; call++) {
            NettyRuntime caller = client.getLoopRuntimes().get(random.nextInt(loopCount));
            int limit = random.nextInt(15);
            List<Integer> parts = new ArrayList<>();
            CompletableFuture<Integer> result = new CompletableFuture<>();
            caller.getLoop()
                    .execute(() -> caller.getRpc()
                            .runBeforeSend(
                                    address,
                                    () -> Futures.forward(
                                            caller.getRpc()
                                                    .callStreaming(address, count, limit, TIMEOUT_NANOS, parts::add),
                                            result)));
            calls.add(result.thenAccept(loopIndex -> {
                assertThat(loopIndex).isEqualTo(limit % loopCount);
                assertThat(parts)
                        .isEqualTo(IntStream.rangeClosed(0, limit).boxed().toList());
            }));
        }
        Futures.collectAll(calls).join();
        assertThat(connectionIds).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cancel", "disconnect"})
    void cancelsTheHandlersContextWhenTheCallerStopsWaiting(String cause) {
        NettyRuntime server = startRuntime("secret", null);
        NettyRuntime client = startRuntime("secret", null);
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<Void> cancelled = new CompletableFuture<>();
        server.getRpc().register(ECHO, (peer, request) -> {
            peer.getContext().addCancelListener(() -> cancelled.complete(null));
            started.complete(null);
            return new CompletableFuture<>();
        });
        NodeAddress address = server.listen(ANY_PORT, ioThreadCount);
        CompletableFuture<byte[]> call =
                client.callAndWait(() -> client.getRpc().call(address, ECHO, new byte[1], 2 * TIMEOUT_NANOS));
        started.join();
        if (cause.equals("cancel")) {
            client.callAndWait(() -> call.cancel(false));
        } else {
            client.failNode("stopped", null);
        }
        assertThat(cancelled).succeedsWithin(Duration.ofNanos(TIMEOUT_NANOS));
    }

    @Test
    void refusesAWrongSecret() {
        NodeAddress server = startEcho(startRuntime("secret", null));
        CompletableFuture<byte[]> call = callServer(startRuntime("other secret", null), server, TIMEOUT_NANOS);
        assertFailsAs(RpcException.Kind.NOT_SENT, call);
        assertThat(call.exceptionNow()).hasMessageContaining("different cluster secret");
        assertThat(requestCount).hasValue(0);
    }

    @Test
    void refusesAPeerOfAnotherClusterAndNamesBothIds() {
        NettyRuntime server = startRuntime("secret", null);
        NettyRuntime client = startRuntime("secret", null);
        server.getRpc().getMembership().joinCluster(new ClusterId(0xA));
        client.getRpc().getMembership().joinCluster(new ClusterId(0xB));
        CompletableFuture<byte[]> call = callServer(client, startEcho(server), TIMEOUT_NANOS);
        assertFailsAs(RpcException.Kind.NOT_SENT, call);
        assertThat(call.exceptionNow()).hasMessageContainingAll("000000000000000a", "000000000000000b");
        assertThat(requestCount).hasValue(0);
    }

    @Test
    void tlsAcceptsOnlyTrustedCertificatesWithTheRightSecret() throws Exception {
        TlsFiles trusted = TestCertificates.create(directory, "trusted", "127.0.0.1");
        TlsFiles foreign = TestCertificates.create(directory, "foreign", "127.0.0.1");
        TlsFiles untrustedClient =
                new TlsFiles(foreign.certificateChain(), foreign.privateKey(), trusted.trustedCertificates());
        TlsFiles distrustingClient =
                new TlsFiles(trusted.certificateChain(), trusted.privateKey(), foreign.trustedCertificates());
        NodeAddress server = startEcho(startRuntime("secret", trusted));
        for (NettyRuntime client : List.of(
                startRuntime("secret", untrustedClient),
                startRuntime("secret", distrustingClient),
                startRuntime("secret", null),
                startRuntime("other secret", trusted))) {
            assertFailsAs(RpcException.Kind.NOT_SENT, callServer(client, server, TIMEOUT_NANOS));
        }
        assertThat(requestCount).hasValue(0);
        assertThat(callServer(startRuntime("secret", trusted), server, TIMEOUT_NANOS)
                        .join())
                .hasSize(1);
    }

    @Test
    void tlsDoesNotQuoteTheBytesOfAPlainTextPeer() throws Exception {
        NettyRuntime client = startRuntime("secret", TestCertificates.create(directory, "trusted", "127.0.0.1"));
        String greetingInHex = "53475250";
        assertThat(callServer(client, startEcho(startRuntime("secret", null)), TIMEOUT_NANOS))
                .failsWithin(Duration.ofNanos(TIMEOUT_NANOS))
                .withThrowableThat()
                .withMessageNotContaining(greetingInHex);
    }

    @Test
    void tlsRefusesACertificateForAnotherHost() throws Exception {
        TlsFiles files = TestCertificates.create(directory, "other-host", "192.0.2.1");
        NodeAddress server = startEcho(startRuntime("secret", files));
        assertFailsAs(RpcException.Kind.NOT_SENT, callServer(startRuntime("secret", files), server, TIMEOUT_NANOS));
    }

    private NettyRuntime startRuntime(String secret, TlsFiles tls) {
        return startProcess(secret, tls).createRuntime("node", null);
    }

    private ProcessRuntime startProcess(String secret, TlsFiles tls) {
        ProcessRuntime process =
                new ProcessRuntime(new RuntimeOptions(secret.getBytes(StandardCharsets.UTF_8), tls, 0));
        processes.add(process);
        return process;
    }

    private NodeAddress startEcho(NettyRuntime server) {
        server.getRpc().register(ECHO, (peer, request) -> {
            requestCount.incrementAndGet();
            return CompletableFuture.completedFuture(request);
        });
        return server.listen(ANY_PORT, ioThreadCount);
    }

    private static CompletableFuture<byte[]> callServer(NettyRuntime client, NodeAddress server, long timeoutNanos) {
        return Futures.callOnLoop(
                client.getLoop(), () -> client.getRpc().call(server, ECHO, new byte[1], timeoutNanos));
    }

    private static void assertFailsAs(RpcException.Kind kind, CompletableFuture<?> call) {
        assertThatThrownBy(call::join)
                .cause()
                .isInstanceOfSatisfying(
                        RpcException.class, error -> assertThat(error.getKind()).isEqualTo(kind));
    }
}
