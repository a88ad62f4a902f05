package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.protocol.feed.CommitHistory;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The times and schemas that the metadata partition records, on simulated storage nodes. */
class CommitHistoryTest {
    /** Covers the resolution of the clocks and the round trip of their reports. */
    private static final long TOLERANCE_MILLIS = 5;

    private record Grant(long timestamp, long startMillis, long endMillis, long reportedMillis) {}

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final FeedMerger merger = new FeedMerger(client.view);
    private final ElementId vertex = client.addVertex(0, 0);
    private final List<Grant> grants = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {-3600, 0, 3600})
    void datesTimestampsAcrossFailoversWhileOneNodeIsDownAndAnotherClockIsWrong(int errorSeconds) {
        setRetention(3600);
        collectGrants();
        cluster.nodes.getFirst().setWallClockError(Duration.ofSeconds(errorSeconds));
        for (SimulatedNode node :
                List.of(1, 2, 0, 1, 2).stream().map(cluster.nodes::get).toList()) {
            node.kill();
            cluster.runForMillis(2_000);
            collectGrants();
            cluster.start(node);
            cluster.runForMillis(3_000);
            collectGrants();
        }

        CommitHistory history = fetchHistory();
        assertThat(grants).allSatisfy(grant -> {
            assertThat(grant.reportedMillis)
                    .isBetween(grant.startMillis - TOLERANCE_MILLIS, grant.endMillis + TOLERANCE_MILLIS)
                    .isEqualTo(history.getEpochMillis(grant.timestamp, 0));
        });
        assertThat(history.anchors()).hasSizeLessThan(100);
    }

    @Test
    void datesNothingByOneSlowClockWhileAnotherNodeIsDown() {
        cluster.nodes.getFirst().setWallClockError(Duration.ofMinutes(-10));
        cluster.nodes.getLast().kill();
        cluster.runForMillis(3_000);
        setRetention(3600);
        long startMillis = cluster.simulation.getEpochMillis();
        long timestamp = client.getTimestamp();
        long endMillis = cluster.simulation.getEpochMillis();
        cluster.runForMillis(5_000);

        cluster.start(cluster.nodes.getLast());
        cluster.runForMillis(3_000);

        assertThat(fetchHistory().getEpochMillis(timestamp, 0))
                .isBetween(startMillis - TOLERANCE_MILLIS, endMillis + TOLERANCE_MILLIS);
    }

    @Test
    void datesTimestampsByItsOwnClockIfTheFirstReportsAreSlow() {
        cluster.simulation.getNetwork().addInterceptor(message -> {
            boolean isReport = ExpiryMethods.GET_WALL_TIME.equals(message.getMethod()) && !message.isRequest();
            if (isReport) {
                cluster.simulation.schedule(Duration.ofMillis(200).toNanos(), message::deliver);
            }
            return isReport;
        });
        setRetention(3600);
        cluster.runForMillis(1_000);
        collectGrants();

        assertThat(grants)
                .allSatisfy(grant -> assertThat(grant.reportedMillis)
                        .isBetween(grant.startMillis - TOLERANCE_MILLIS, grant.endMillis + TOLERANCE_MILLIS));
    }

    @Test
    void standsStillIfAllClocksAreSetBack() {
        setRetention(3600);
        collectGrants();
        cluster.nodes.forEach(node -> node.setWallClockError(Duration.ofSeconds(-3)));
        collectGrants();
        collectGrants();

        assertThat(grants).extracting(Grant::reportedMillis).isSorted();
        Grant last = grants.getLast();
        assertThat(last.reportedMillis + 3_000)
                .isBetween(last.startMillis - TOLERANCE_MILLIS, last.endMillis + TOLERANCE_MILLIS);
    }

    @Test
    void keepsEachSchemaAtItsTimestampAcrossARestartOfAllNodes() {
        List<Long> timestamps = new ArrayList<>();
        for (int retentionSeconds = 101; retentionSeconds <= 103; retentionSeconds++) {
            setRetention(retentionSeconds);
            timestamps.add(client.getTimestamp());
        }
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(cluster::start);
        cluster.runForMillis(10_000);

        CommitHistory history = fetchHistory();
        assertThat(timestamps)
                .extracting(timestamp -> history.selectRange(timestamp, timestamp)
                        .schemas()
                        .getFirst()
                        .schema()
                        .feed())
                .containsExactly(new FeedConfig(101), new FeedConfig(102), new FeedConfig(103));
        assertThat(history.schemas())
                .extracting(CommitHistory.SchemaEntry::followsPrevious)
                .containsExactly(false, true, true);
    }

    @Test
    void recordsNothingWhileTheFeedIsOff() {
        setRetention(3600);
        collectGrants();
        client.setSchema(
                new Schema(client.view.getMap().schema().version() + 1, 0, List.of(), List.of(), List.of(), null));

        assertThat(fetchHistory()).isEqualTo(CommitHistory.EMPTY);
    }

    private void setRetention(long seconds) {
        client.setSchema(new Schema(
                client.view.getMap().schema().version() + 1,
                0,
                List.of(),
                List.of(),
                List.of(),
                new FeedConfig(seconds)));
    }

    /** Takes 4 s. The commits make each new partition leader raise the timestamps above its predecessor's lease. */
    private void collectGrants() {
        for (int index = 0; index < 20; index++) {
            client.commit(setValue(vertex, index));
            long startMillis = cluster.simulation.getEpochMillis();
            long timestamp = client.getTimestamp();
            long endMillis = cluster.simulation.getEpochMillis();
            grants.add(
                    new Grant(timestamp, startMillis, endMillis, fetchHistory().getEpochMillis(timestamp, 0)));
            cluster.await(client.submit(() -> merger.findCurrentCursor(client.getDeadlineNanos())));
            cluster.runForMillis(200);
        }
    }

    private CommitHistory fetchHistory() {
        long timestamp = client.getTimestamp();
        return cluster.await(client.submit(() -> merger.fetchHistory(0, timestamp, true)));
    }
}
