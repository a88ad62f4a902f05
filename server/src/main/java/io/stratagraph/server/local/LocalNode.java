package io.stratagraph.server.local;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * One process of a local cluster, as {@code cluster.json} lists it.
 *
 * @param role {@code front}, {@code storage} or {@code index}
 * @param pid the process that was started last, or 0
 * @param port the Gremlin port of a front server, and the RPC port of another node
 */
public record LocalNode(String name, String role, long pid, int port, int adminPort, String dataDirectory) {
    public static final String HOST = "127.0.0.1";
    public static final String CLUSTER_DIRECTORY_OPTION = "--cluster-directory=";

    public boolean hasRole(NodeRole expected) {
        return role.equals(expected.toString());
    }

    public NodeAddress toAddress() {
        return new NodeAddress(HOST, port);
    }

    public NodeAddress toAdminAddress() {
        return new NodeAddress(HOST, adminPort);
    }

    /** Returns this node's entry in {@code --metadata}. */
    public String toVoterEntry() {
        return name + "=" + toAddress();
    }

    public LocalNode withPid(long newPid) {
        return new LocalNode(name, role, newPid, port, adminPort, dataDirectory);
    }

    LocalNode withDataDirectory(Path directory) {
        return new LocalNode(name, role, pid, port, adminPort, directory.toString());
    }

    /** The first JVM argument of this node's process, which tells it from a process that reuses its pid. */
    public String toProcessMarker() {
        return "-Dstratagraph.node=" + name + ":" + port;
    }

    /** Returns the process if it is running or paused. */
    public Optional<ProcessHandle> findProcess() {
        return ProcessHandle.of(pid).filter(process -> matchesProcess(process, false));
    }

    /** Returns whether a node with this name and port runs from another directory, such as the original of a copy. */
    public boolean runsInOtherCluster() {
        return ProcessHandle.allProcesses().anyMatch(process -> matchesProcess(process, true));
    }

    private boolean matchesProcess(ProcessHandle process, boolean isInOtherCluster) {
        ProcessHandle.Info info = process.info();
        return info.commandLine().orElse("").contains(toProcessMarker() + " ")
                && info.arguments().stream().flatMap(Arrays::stream).anyMatch(this::namesOtherCluster)
                        == isInOtherCluster;
    }

    /** A copy of a cluster's directory lists the processes of the original. One that was moved left no cluster at its old path. */
    private boolean namesOtherCluster(String argument) {
        if (!argument.startsWith(CLUSTER_DIRECTORY_OPTION)) {
            return false;
        }
        Path directory = Path.of(argument.substring(CLUSTER_DIRECTORY_OPTION.length()));
        try {
            return Files.exists(directory.resolve(ClusterFile.NAME))
                    && !Files.isSameFile(directory, Path.of(dataDirectory).getParent());
        } catch (IOException _) {
            return false;
        }
    }
}
