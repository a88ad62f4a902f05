package io.stratagraph.front;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.server.ServerOptions;
import io.stratagraph.front.server.access.AccessOptions;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.process.NettyRuntime;
import io.stratagraph.runtime.process.ProcessRuntime;
import io.stratagraph.runtime.process.RuntimeOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class StalledLaneDrainTest {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final byte[] REQUEST = "GET /unknown HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(US_ASCII);

    /** Longer than the silence after which the port, and then a connection, counts as idle. */
    private static final long STALL_MILLIS = 1_500;

    /** The first lane accepts the connections, and the two lanes get them in turn. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void respondsToRequestsThatArrivedBeforeTheStop(int stalledLaneIndex) throws Exception {
        try (ProcessRuntime process = ProcessRuntime.createWithoutRestartRecords(
                        new RuntimeOptions("s".repeat(32).getBytes(US_ASCII), null, 64L << 20, Duration.ofMillis(1)));
                ServerSocket silentStorage = new ServerSocket(0, 50, LOOPBACK)) {
            List<NettyRuntime> lanes =
                    process.createStatelessRuntime("lane", null, 2, 0).getLoopRuntimes();
            FrontServer server = startServer(lanes, silentStorage.getLocalPort());
            for (int count = 0; count < lanes.size(); count++) {
                try (Socket warmUp = sendRequest(server)) {
                    assertResponds(warmUp);
                }
            }

            stallLane(lanes.get(stalledLaneIndex));
            try (Socket first = sendRequest(server);
                    Socket second = sendRequest(server)) {
                server.close();

                assertResponds(first);
                assertResponds(second);
            }
        }
    }

    private static FrontServer startServer(List<NettyRuntime> lanes, int storagePort) throws IOException {
        NodeAddress address = new NodeAddress(LOOPBACK.getHostAddress(), 0);
        FrontServer server = new FrontServer(
                lanes,
                new NodeConfig(
                        new NodeInfo("front1", NodeRole.FRONT, address, address, ""),
                        Map.of("storage1", new NodeAddress(address.host(), storagePort)),
                        ClusterShape.of(1, 1, 1),
                        8L << 20),
                new ServerOptions(
                        address.host(),
                        address.port(),
                        new AccessOptions(null, null, null, false, List.of(), List.of()),
                        ServerOptions.DEFAULT_TIMEOUT,
                        ServerOptions.DEFAULT_SLOW_QUERY_THRESHOLD,
                        ServerOptions.DEFAULT_MAX_CONNECTIONS,
                        false,
                        ReadPolicy.LEADER));
        server.start(CompletableFuture.completedFuture(null));
        return server;
    }

    /** Returns once the stall has begun. */
    private static void stallLane(NettyRuntime lane) {
        CompletableFuture<Void> started = new CompletableFuture<>();
        lane.getLoop().getNettyLoop().execute(() -> {
            started.complete(null);
            new CompletableFuture<Void>()
                    .completeOnTimeout(null, STALL_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        });
        started.join();
    }

    private static Socket sendRequest(FrontServer server) throws IOException {
        Socket socket = new Socket(LOOPBACK, server.getPort());
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(REQUEST);
        return socket;
    }

    private static void assertResponds(Socket socket) throws IOException {
        assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).isEqualTo("HTTP/1.1 404");
    }
}
