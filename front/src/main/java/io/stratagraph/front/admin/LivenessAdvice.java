package io.stratagraph.front.admin;

import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ClusterStatus.NodeReport;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.PeerLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Tells the operator which nodes are silent or slow, and which links between running nodes are broken. */
final class LivenessAdvice {
    /** A decommission cannot be undone, so it is not suggested during a restart or a pause. */
    private static final long MIN_DECOMMISSION_SILENCE_SECONDS = 30;

    /** A node that is not reported as down has failed fewer probes. */
    private static final int MIN_BROKEN_PROBE_COUNT = 5;

    /** Lets the reports of a node's peers catch up after its return. */
    private static final long MIN_UP_MILLIS = 5_000;

    private final ClusterStatus status;
    private final Map<String, Map<String, PeerLink>> linksByPeer;

    LivenessAdvice(ClusterStatus status) {
        this.status = status;
        this.linksByPeer = ClusterStatus.groupLinksByPeer(status.reports());
    }

    List<String> listNotices() {
        List<String> notices = new ArrayList<>();
        for (NodeReport report : status.reports()) {
            String name = report.node().name();
            List<String> failingObservers = listObservers(name, link -> link.failureCount() >= MIN_BROKEN_PROBE_COUNT);
            if (!report.isUp() && status.map().findDecommissionState(name) != Decommission.State.LOST) {
                notices.add(describeSilence(name, report.silentMillis() / 1000));
            } else if (report.isUp() && report.upMillis() >= MIN_UP_MILLIS && !failingObservers.isEmpty()) {
                notices.add("%s runs, but %s cannot reach it at %s. Check the network between them."
                        .formatted(name, failingObservers, report.node().address()));
            }
            if (report.isUp() && status.map().slowNodes().contains(name)) {
                notices.add(
                        "%s gives up its leaderships, because its network, disk or processor is much slower than the other nodes'. Check them; it leads again by itself."
                                .formatted(name));
            }
        }
        return notices;
    }

    private String describeSilence(String name, long seconds) {
        List<String> observers = listObservers(name, PeerLink::isWorking);
        String notice = "%s has sent no heartbeat for %d s. ".formatted(name, seconds);
        if (seconds < MIN_DECOMMISSION_SILENCE_SECONDS) {
            return notice + "Restart it if it has stopped.";
        }
        return notice
                + (observers.isEmpty()
                        ? "Restart it, or run `node decommission %s` if it is gone for good.".formatted(name)
                        : "%s still reach it, so check its links to %s."
                                .formatted(observers, status.map().metadata().replicas()));
    }

    private List<String> listObservers(String name, Predicate<PeerLink> filter) {
        return linksByPeer.getOrDefault(name, Map.of()).entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }
}
