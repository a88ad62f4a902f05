package io.stratagraph.verification.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.commons.io.IOUtils;

/**
 * Assigns disjoint blocks of loopback ports to the tests of all JVMs on this host. A JVM reserves a block by listening on
 * its last port, so that no other takes the block before its nodes listen or while they are down.
 */
final class PortBlocks {
    /** Below the ephemeral range, so that no outgoing connection takes a port while its node is down. */
    private static final int FIRST_PORT = Integer.getInteger("cluster.firstPort", 21_000);

    private static final int PORTS_PER_BLOCK = 50;
    private static final int BLOCK_COUNT = Integer.getInteger("cluster.portCount", 11_000) / PORTS_PER_BLOCK;

    /** A JVM runs one test class at a time. Its older blocks are protected only by the nodes that listen in them. */
    private static final int MAX_RESERVATION_COUNT = 3;

    private static final Queue<ServerSocket> RESERVATIONS = new ArrayDeque<>();
    private static int blockIndex = (int) (ProcessHandle.current().pid() * 7 % BLOCK_COUNT);

    private PortBlocks() {}

    /** Returns the first port of the block. */
    static synchronized int reserveBlock() {
        if (RESERVATIONS.size() == MAX_RESERVATION_COUNT) {
            IOUtils.closeQuietly(RESERVATIONS.remove());
        }
        for (int attempt = 0; attempt < BLOCK_COUNT; attempt++) {
            blockIndex = (blockIndex + 1) % BLOCK_COUNT;
            int basePort = FIRST_PORT + blockIndex * PORTS_PER_BLOCK;
            if (tryReserve(basePort)) {
                return basePort;
            }
        }
        throw new IllegalStateException(
                "None of blockCount=%d blocks from firstPort=%d is free; raise cluster.portCount"
                        .formatted(BLOCK_COUNT, FIRST_PORT));
    }

    private static boolean tryReserve(int basePort) {
        ServerSocket reservation = null;
        try {
            reservation = openListener(basePort + PORTS_PER_BLOCK - 1);
            for (int port = basePort; port < reservation.getLocalPort(); port++) {
                openListener(port).close();
            }
            return RESERVATIONS.add(reservation);
        } catch (IOException e) {
            IOUtils.closeQuietly(reservation);
            return false;
        }
    }

    private static ServerSocket openListener(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
