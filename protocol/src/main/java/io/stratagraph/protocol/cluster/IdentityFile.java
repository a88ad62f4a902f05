package io.stratagraph.protocol.cluster;

import io.stratagraph.model.ClusterId;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.runtime.NodeRuntime;

/** The file that binds a data directory to one node of one cluster. */
public final class IdentityFile {
    private static final String NAME = "identity";

    private static final int FORMAT_VERSION = 1;
    private static final Codec<Identity> CODEC =
            Codecs.forType(Identity.class).withFormatVersion("identity file", FORMAT_VERSION);

    record Identity(ClusterId clusterId, String nodeName, NodeRole role) {}

    private final NodeRuntime runtime;
    private final NodeInfo node;
    private final RecordFile<Identity> file;
    private final boolean existed;

    /**
     * Joins the cluster that the file names, if there is a file, and opens the {@link FeatureVersionFile}. Call it before
     * anything else opens the directory.
     *
     * @throws IllegalStateException after taking the node out of service, if a file is damaged, or names another node or an
     *     unsupported version
     */
    public IdentityFile(NodeRuntime runtime, NodeConfig config) {
        this.runtime = runtime;
        this.node = config.node();
        this.file = new RecordFile<>(runtime, NAME, CODEC);
        FeatureVersionFile.open(runtime, config);
        Identity stored = file.readValue().orElse(null);
        this.existed = stored != null;
        if (stored == null) {
            return;
        }
        if (!stored.nodeName().equals(node.name()) || stored.role() != node.role()) {
            throw file.failNode(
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

    private void writeIdentity(ClusterId clusterId) {
        file.writeValue(new Identity(clusterId, node.name(), node.role()));
    }
}
