package io.stratagraph.verification.simulator;

import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.history.FeedSpan;
import io.stratagraph.verification.simulator.history.Violation;
import io.stratagraph.verification.simulator.workload.SchemaOperator;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws whether a seed has a change feed, whether its retention is so short that cursors expire, and whether it is switched off and on. */
final class FeedScenario {
    private static final int FEED_SEED_INTERVAL = 3;
    private static final FeedConfig LONG_RETENTION = new FeedConfig(3600);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final SchemaOperator schemaOperator;
    private final FeedFollower follower;
    private final @Nullable FeedConfig config;
    private final Set<Long> repairedEpochs = new TreeSet<>();
    private boolean mayRefuseReader;
    private boolean isStarted;

    FeedScenario(SimulatedCluster cluster, SchemaOperator schemaOperator, boolean losesMajority) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.schemaOperator = schemaOperator;
        this.follower = new FeedFollower(cluster, this::explainsRefusal);
        boolean expiresCursors = random.nextInt(4) == 0;
        this.config = random.nextInt(FEED_SEED_INTERVAL) > 0
                ? null
                : expiresCursors ? new FeedConfig(random.nextInt(1, 4)) : LONG_RETENTION;
        this.mayRefuseReader = expiresCursors || losesMajority;
        simulation.getNetwork().addInterceptor(message -> {
            if (!message.isRequest()
                    && message.getMethod().id() == RecoveryMethods.ADVANCE.id()
                    && message.decodeBody(RecoveryMethods.ADVANCE).orElse(null) instanceof RecoveryMethods.Report report
                    && report.status() == RecoveryMethods.Status.REPAIRING) {
                // A power cut also causes a repair if a partition has not yet logged that a unique index is ready.
                repairedEpochs.add(report.epoch());
            }
            return false;
        });
    }

    /** Adds the feed to the next schema, and follows it from then on. */
    void startReader() {
        if (config != null) {
            isStarted = true;
            schemaOperator.setFeed(config);
            follower.startSpan();
        }
    }

    /** Like {@link #startReader}, and changes the schema. A snapshot may precede the start of the feed on a partition. */
    void startReaderOnExistingGraph() {
        if (config != null) {
            mayRefuseReader = true;
            startReader();
            schemaOperator.changeSchema();
        }
    }

    /** In some seeds, turns the feed off and on again within {@code period}. */
    void scheduleRestart(Duration period) {
        if (isStarted && random.nextInt(4) == 0) {
            simulation.schedule(random.nextLong(period.toNanos() / 2), () -> {
                mayRefuseReader = true;
                schemaOperator.setFeed(null);
                schemaOperator.changeSchema();
                schemaOperator.setFeed(config);
                schemaOperator.changeSchema();
            });
        }
    }

    /** Adds the feed to the schema again if the loss of a majority has taken the whole schema. */
    void restoreLostSchema() {
        if (isStarted
                && cluster.getReadyFronts().getFirst().view().getMap().schema().feed() == null) {
            schemaOperator.changeSchema();
        }
    }

    /** Demands that no cursor has survived a repair, and returns all that the reader has read. */
    List<FeedSpan> finishSpans() {
        List<FeedSpan> spans = isStarted ? follower.finishSpans() : List.of();
        for (long epoch : repairedEpochs) {
            if (spans.stream().anyMatch(span -> span.continuesInto(epoch))) {
                throw new Violation("Feed: a cursor was accepted after the repair of epoch=" + epoch);
            }
        }
        return spans;
    }

    /** A repair invalidates the cursors of earlier epochs, and no other. */
    private boolean explainsRefusal(FeedCursor cursor) {
        return mayRefuseReader || repairedEpochs.stream().anyMatch(epoch -> cursor.epoch() < epoch);
    }
}
