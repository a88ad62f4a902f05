package io.stratagraph.storage.metadata;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.cluster.ClusterStatus.NodeReport;
import io.stratagraph.protocol.cluster.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Chooses the feature version from the nodes' heartbeats. Performs no I/O. */
final class UpgradeRules {
    private UpgradeRules() {}

    /** Returns the highest version that the leader with {@code config} and all nodes with a heartbeat support. */
    static FeatureVersion findCommonVersion(NodeConfig config, List<NodeReport> reports) {
        return FeatureVersion.fromNumber(reports.stream()
                .map(NodeReport::heartbeat)
                .filter(Objects::nonNull)
                .mapToInt(heartbeat -> heartbeat.featureVersions().max())
                .reduce(config.featureVersions().max(), Math::min));
    }

    /** Throws unless all nodes run and have the same highest version, since any other could not start again. */
    static void requireUniformRelease(List<NodeReport> reports) {
        Map<Integer, List<String>> namesByVersion = new TreeMap<>();
        for (NodeReport report : reports) {
            if (report.heartbeat() == null || report.isDown()) {
                throw StratagraphException.invalidRequest(
                        "node=%s is down, so its release is unknown. Start or decommission it, and finalize again."
                                .formatted(report.node().name()));
            }
            namesByVersion
                    .computeIfAbsent(report.heartbeat().featureVersions().max(), _ -> new ArrayList<>())
                    .add(report.node().name());
        }
        if (namesByVersion.size() > 1) {
            throw StratagraphException.invalidRequest(
                    "The nodes differ in their highest feature version: %s. Upgrade the older ones, and finalize again."
                            .formatted(namesByVersion));
        }
    }
}
