package io.stratagraph.verification.faults.cluster;

import io.stratagraph.server.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Finds the node that opened a TCP connection, from Linux's /proc. */
final class SocketOwners {
    private static final int LOCAL_ADDRESS_COLUMN = 1;
    private static final int REMOTE_ADDRESS_COLUMN = 2;
    private static final int INODE_COLUMN = 9;

    record PortPair(int localPort, int remotePort) {}

    private SocketOwners() {}

    static Map<PortPair, String> findOwners(List<LocalNode> nodes) throws IOException {
        Map<String, String> nodeByTarget = new HashMap<>();
        for (LocalNode node : nodes) {
            try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + node.pid() + "/fd"))) {
                descriptors.forEach(descriptor -> nodeByTarget.put(readTarget(descriptor), node.name()));
            } catch (IOException | UncheckedIOException e) {
                // The node is down, and has no connections.
            }
        }
        Map<PortPair, String> owners = new HashMap<>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                String[] columns = line.strip().split(" +", -1);
                String owner = nodeByTarget.get("socket:[" + columns[INODE_COLUMN] + "]");
                if (owner != null) {
                    owners.put(
                            new PortPair(
                                    parsePort(columns[LOCAL_ADDRESS_COLUMN]),
                                    parsePort(columns[REMOTE_ADDRESS_COLUMN])),
                            owner);
                }
            }
        }
        return owners;
    }

    private static String readTarget(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException e) {
            return "closed";
        }
    }

    private static int parsePort(String address) {
        return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
    }
}
