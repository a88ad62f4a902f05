package io.stratagraph.verification.faults.cluster;

import io.stratagraph.server.local.LocalNode;
import io.stratagraph.verification.faults.cluster.SocketOwners.PortPair;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * TCP proxies between the nodes of a local cluster, which need no privileges. Nodes advertise 127.0.0.1, where the
 * proxies listen, and bind {@link #NODE_HOST}. A partition holds back the bytes from one node to another, in that
 * direction only. They arrive late when it heals, as TCP's retransmissions would, unless the connection is reset.
 * A {@link SlowLink} delays the bytes instead. Clients reach every node at all times.
 */
public final class ProxyNetwork implements AutoCloseable {
    static final String NODE_HOST = "127.0.0.2";

    private static final int BUFFER_BYTES = 16 << 10;
    private static final int ACCEPT_BACKLOG = 512;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private record Partition(
            List<LocalNode> nodes,
            BiPredicate<String, String> isAffected,
            @Nullable SlowLink link) {}

    private static final Partition HEALED = new Partition(List.of(), (sender, receiver) -> false, null);

    private final class Connection {
        final Socket inbound;
        final PortPair ports;
        volatile String source = "";
        volatile String target = "";

        Connection(Socket inbound) {
            this.inbound = inbound;
            ports = new PortPair(inbound.getPort(), inbound.getLocalPort());
        }

        boolean isBlocked(boolean isTowardTarget) {
            Partition current = partition;
            return current.link() == null && isAffected(current, isTowardTarget);
        }

        @Nullable
        SlowLink findSlowLink(boolean isTowardTarget) {
            Partition current = partition;
            return isAffected(current, isTowardTarget) ? current.link() : null;
        }

        private boolean isAffected(Partition current, boolean isTowardTarget) {
            return !source.isEmpty()
                    && !target.isEmpty()
                    && current.isAffected().test(isTowardTarget ? source : target, isTowardTarget ? target : source);
        }
    }

    private final List<ServerSocket> listeners = new ArrayList<>();
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
    private volatile Partition partition = HEALED;

    ProxyNetwork(int firstPort, int portCount) throws IOException {
        for (int port = firstPort; port < firstPort + portCount; port++) {
            ServerSocket listener = new ServerSocket(port, ACCEPT_BACKLOG, InetAddress.ofLiteral(LocalNode.HOST));
            listeners.add(listener);
            Thread.startVirtualThread(() -> acceptConnections(listener));
        }
    }

    /** Holds back the traffic for which {@code isBlocked} accepts the names of the sender and the receiver. */
    public void partition(List<LocalNode> nodes, BiPredicate<String, String> isBlocked) throws IOException {
        partition = new Partition(nodes, isBlocked, null);
        identifyEnds(List.copyOf(connections), nodes);
    }

    /** Passes the traffic for which {@code isSlow} accepts the names of the sender and the receiver through {@code link}. */
    public void slowDown(List<LocalNode> nodes, BiPredicate<String, String> isSlow, SlowLink link) throws IOException {
        partition = new Partition(nodes, isSlow, link);
        identifyEnds(List.copyOf(connections), nodes);
    }

    /** Ends the partition; with {@code resetsConnections}, the bytes that it held back are lost. */
    public void heal(boolean resetsConnections) {
        if (resetsConnections) {
            resetBlockedConnections();
        }
        partition = HEALED;
    }

    public void resetBlockedConnections() {
        for (Connection connection : connections) {
            if (connection.isBlocked(true) || connection.isBlocked(false)) {
                closeQuietly(connection.inbound);
            }
        }
    }

    @Override
    public void close() {
        listeners.forEach(ProxyNetwork::closeQuietly);
        connections.forEach(connection -> closeQuietly(connection.inbound));
    }

    private void acceptConnections(ServerSocket listener) {
        while (!listener.isClosed()) {
            try {
                Connection connection = new Connection(listener.accept());
                Thread.startVirtualThread(() -> serveConnection(connection));
            } catch (IOException e) {
                // The listener was closed, or the client gave up.
            }
        }
    }

    private void serveConnection(Connection connection) {
        connections.add(connection);
        try (Socket inbound = connection.inbound;
                Socket outbound = new Socket(InetAddress.ofLiteral(NODE_HOST), connection.ports.remotePort())) {
            inbound.setTcpNoDelay(true);
            outbound.setTcpNoDelay(true);
            identifyEnds(List.of(connection), partition.nodes());
            Thread.startVirtualThread(() -> copyBytes(connection, outbound, inbound, false));
            copyBytes(connection, inbound, outbound, true);
        } catch (IOException e) {
            // The node is down; closing the inbound socket tells the sender.
        } finally {
            connections.remove(connection);
        }
    }

    private static void identifyEnds(List<Connection> unidentified, List<LocalNode> nodes) throws IOException {
        if (nodes.isEmpty()) {
            return;
        }
        Map<PortPair, String> owners = SocketOwners.findOwners(nodes);
        for (Connection connection : unidentified) {
            connection.source = owners.getOrDefault(connection.ports, connection.source);
            nodes.stream()
                    .filter(node -> node.port() == connection.ports.remotePort())
                    .forEach(node -> connection.target = node.name());
        }
    }

    private static void copyBytes(Connection connection, Socket from, Socket to, boolean isTowardTarget) {
        try (from;
                to;
                ExecutorService delayedWriter =
                        Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())) {
            Future<?> lastWrite = CompletableFuture.completedFuture(null);
            byte[] buffer = new byte[BUFFER_BYTES];
            int length;
            do {
                length = from.getInputStream().read(buffer);
                while (connection.isBlocked(isTowardTarget) && !connection.inbound.isClosed()) {
                    Thread.sleep(POLL_INTERVAL);
                }
                SlowLink link = connection.findSlowLink(isTowardTarget);
                if (length > 0 && link != null) {
                    byte[] bytes = Arrays.copyOf(buffer, length);
                    long arrivalNanos = link.enqueueBytes(length);
                    lastWrite = delayedWriter.submit(() -> {
                        Thread.sleep(Duration.ofNanos(arrivalNanos - System.nanoTime()));
                        to.getOutputStream().write(bytes);
                        return null;
                    });
                } else if (length > 0 && !connection.inbound.isClosed()) {
                    lastWrite.get();
                    to.getOutputStream().write(buffer, 0, length);
                }
            } while (length >= 0);
        } catch (IOException | InterruptedException | ExecutionException e) {
            // Both sockets are closed now, which ends the other direction too.
        }
    }

    private static void closeQuietly(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            // The socket is unusable either way.
        }
    }
}
