package io.stratagraph.protocol.cluster;

import io.stratagraph.model.ClusterId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.runtime.DiskFile;
import io.stratagraph.runtime.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The file that binds a data directory to one node of one cluster. */
public final class IdentityFile {
    private static final String NAME = "identity";
    private static final String TEMPORARY_NAME = "identity.tmp";
    private static final int FORMAT_VERSION = 1;
    private static final Codec<Identity> CODEC =
            Codecs.forType(Identity.class).withFormatVersion("identity file", FORMAT_VERSION);

    record Identity(ClusterId clusterId, String nodeName, NodeRole role) {}

    private final NodeRuntime runtime;
    private final NodeInfo node;
    private final boolean existed;

    /**
     * Joins the cluster that the file names, if there is a file. Call it before anything else opens the directory.
     *
     * @throws IllegalStateException after taking the node out of service, if the file is damaged or names another node
     */
    public IdentityFile(NodeRuntime runtime, NodeInfo node) {
        this.runtime = runtime;
        this.node = node;
        this.existed = runtime.getDisk().listFiles().contains(NAME);
        if (!existed) {
            return;
        }
        Identity stored = readIdentity();
        if (!stored.nodeName().equals(node.name()) || stored.role() != node.role()) {
            throw failNode(
                    "The data directory belongs to node=%s with role=%s of clusterId=%s, not to node=%s with role=%s. Correct --data-directory or --name; nothing was changed."
                            .formatted(stored.nodeName(), stored.role(), stored.clusterId(), node.name(), node.role()));
        }
        runtime.getRpc().getMembership().joinCluster(stored.clusterId());
    }

    /** Returns false for a directory that is new or was last used by release 0.1.0. */
    public boolean existedAtStart() {
        return existed;
    }

    /** Creates a missing file as soon as the node has joined a cluster. Call it once. */
    public void createAfterJoin() {
        if (!existed) {
            runtime.getRpc().getMembership().addJoinListener(runtime.getLoop(), this::writeIdentity);
        }
    }

    private Identity readIdentity() {
        try (DiskFile file = runtime.getDisk().open(NAME)) {
            byte[] content = new byte[Math.toIntExact(file.getSize())];
            file.read(0, content, 0, content.length);
            byte[] payload = Arrays.copyOf(content, Math.max(0, content.length - Integer.BYTES));
            if (!Arrays.equals(content, appendChecksum(payload))) {
                throw failNode("file=%s has a wrong checksum. Empty the data directory; the node then rebuilds it."
                        .formatted(NAME));
            }
            return CODEC.fromBytes(payload);
        }
    }

    private void writeIdentity(ClusterId clusterId) {
        byte[] content = appendChecksum(CODEC.toBytes(new Identity(clusterId, node.name(), node.role())));
        DiskFile file = runtime.getDisk().open(TEMPORARY_NAME);
        file.truncate(0);
        file.writeAndSync(0, content, content.length).thenRun(() -> {
            file.close();
            runtime.getDisk().rename(TEMPORARY_NAME, NAME);
        });
    }

    private static byte[] appendChecksum(byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        return ByteBuffer.allocate(payload.length + Integer.BYTES)
                .put(payload)
                .putInt((int) checksum.getValue())
                .array();
    }

    private IllegalStateException failNode(String message) {
        runtime.failNode(message, null);
        return new IllegalStateException(message);
    }
}
