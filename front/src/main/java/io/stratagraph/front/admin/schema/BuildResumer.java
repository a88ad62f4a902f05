package io.stratagraph.front.admin.schema;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.transaction.TransactionManager;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes the index builds that are open when a recovery ends or this server starts. A loss may have undone the end of a build whose
 * command has long returned. Of the running front servers, the one with the lowest name does the work. An index that the data violates
 * stays building, since only {@code schema apply} can report that to the operator.
 */
public final class BuildResumer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BuildResumer.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop loop;
    private final ClusterView view;
    private final IndexActivator activator;
    private long epoch = -1;

    /** The indexes that were building at the start of {@code epoch}. */
    private List<Integer> indexIds = List.of();

    private boolean isRunning;
    private boolean isClosed;

    public BuildResumer(NodeRuntime runtime, ClusterView view, TransactionManager transactions) {
        this.loop = runtime.getLoop();
        this.view = view;
        this.activator = new IndexActivator(runtime, view, transactions, false);
    }

    public void start() {
        view.addListener(this::applyMap);
        applyMap(view.getMap());
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void applyMap(ClusterMap map) {
        if (map.isPlaced() && map.recovery().isServing() && map.recovery().epoch() != epoch) {
            epoch = map.recovery().epoch();
            indexIds = listBuildingIds();
            if (!isRunning && !indexIds.isEmpty()) {
                isRunning = true;
                loop.schedule(RETRY_DELAY_NANOS, () -> runStep(new byte[0]));
            }
        }
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private void runStep(byte[] continuation) {
        if (isClosed || Collections.disjoint(indexIds, listBuildingIds())) {
            isRunning = false;
            return;
        }
        view.callAcrossLeaders(MetadataProtocol.GET_STATUS, null)
                .thenCompose(status -> isResponsible(status)
                        ? advanceBuild(continuation)
                        : loop.delay(RETRY_DELAY_NANOS).thenApply(_ -> continuation))
                .exceptionallyCompose(error -> {
                    LOG.info(
                            "Repeating a failed step of an index build: {}",
                            Futures.unwrap(error).toString());
                    return loop.delay(RETRY_DELAY_NANOS).thenApply(_ -> continuation);
                })
                .thenAccept(next -> loop.execute(() -> runStep(next)));
    }

    private CompletableFuture<byte[]> advanceBuild(byte[] continuation) {
        return activator.advance(continuation).thenApply(progress -> {
            if (!progress.failures().isEmpty()) {
                // The failure may quote property values, which no log may contain.
                LOG.warn("An index build cannot finish, and `schema apply` names the elements: {}", progress.message());
                indexIds = List.of();
            }
            return progress.continuation();
        });
    }

    private boolean isResponsible(ClusterStatus status) {
        return status.reports().stream()
                .filter(report -> report.node().role() == NodeRole.FRONT && report.isUp())
                .allMatch(report ->
                        report.node().name().compareTo(view.getConfig().name()) >= 0);
    }

    private List<Integer> listBuildingIds() {
        return view.getMap().schema().withoutRebuilds().indexes().stream()
                .filter(IndexDefinition::isBuilding)
                .map(IndexDefinition::id)
                .toList();
    }
}
