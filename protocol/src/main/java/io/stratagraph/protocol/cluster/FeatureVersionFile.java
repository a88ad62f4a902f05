package io.stratagraph.protocol.cluster;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.runtime.FormatGate;
import io.stratagraph.runtime.NodeRuntime;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that keeps older releases out of a data directory. The node's {@link FormatGate} admits a feature version only
 * after this file durably names it, so the directory never holds data of a higher one.
 */
final class FeatureVersionFile {
    private static final Logger LOG = LoggerFactory.getLogger(FeatureVersionFile.class);

    /** Every later release keeps this layout. */
    private static final Codec<Integer> CODEC = Codec.of(ByteWriter::writeInt, ByteReader::readInt);

    private final NodeRuntime runtime;
    private final NodeConfig config;
    private final RecordFile<Integer> file;
    private final FormatGate gate;
    private boolean isWriting;

    private FeatureVersionFile(NodeRuntime runtime, NodeConfig config) {
        this.runtime = runtime;
        this.config = config;
        this.file = new RecordFile<>(runtime, "feature-version", CODEC);
        this.gate = runtime.getRpc().getMembership().getFormatGate();
    }

    /** Puts the file in charge of the node's gate, or throws if the node does not support the stored version. */
    static void open(NodeRuntime runtime, NodeConfig config) {
        FeatureVersionFile opened = new FeatureVersionFile(runtime, config);
        opened.file.readValue().ifPresent(opened::admitStoredVersion);
        opened.gate.setRequestHandler(version -> runtime.getLoop().execute(() -> opened.recordVersion(version)));
    }

    /** Returns whether the node supports the cluster's {@code version}, and otherwise takes it out of service. */
    static boolean requireSupport(NodeRuntime runtime, NodeConfig config, int version) {
        boolean isSupported = config.featureVersions().contains(version);
        if (!isSupported) {
            runtime.failNode(describeRefusal("The cluster", version, config), null);
        }
        return isSupported;
    }

    private void admitStoredVersion(int version) {
        if (!config.featureVersions().contains(version)) {
            throw file.failNode(describeRefusal("The data directory", version, config) + " Nothing was changed.");
        }
        gate.admitVersion(version);
    }

    private void recordVersion(int version) {
        if (isWriting || version <= gate.getAdmittedVersion() || !requireSupport(runtime, config, version)) {
            return;
        }
        isWriting = true;
        file.writeValue(version).thenRun(() -> {
            LOG.info("Recorded featureVersion={} in the data directory of node={}", version, config.name());
            isWriting = false;
            gate.admitVersion(version);
        });
    }

    private static String describeRefusal(String subject, int version, NodeConfig config) {
        return "%s has featureVersion=%d, but the release of node=%s supports featureVersions=%s. Start the node with the newer release; a finalized upgrade cannot be undone."
                .formatted(subject, version, config.name(), config.featureVersions());
    }
}
