package io.stratagraph.client;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs {@code index verify} and {@code graph verify}. A part that fails with a node is repeated, on another front server. */
public record VerificationClient(FrontServers servers, Consumer<String> progressListener) {
    private static final int MAX_CONCURRENT_SHARD_COUNT = 16;
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** Verifies the shards in parallel, spread over the front servers. {@code checkpointFile} makes the run resumable. */
    public VerificationReport verifyIndex(@Nullable Path checkpointFile) throws IOException, InterruptedException {
        List<ShardPlacement> shards = callWithFailover(0, server -> server.call(AdminProtocol.GET_STATUS))
                .shards();
        VerificationCheckpoint checkpoint = new VerificationCheckpoint(
                checkpointFile, callWithFailover(0, server -> String.valueOf(server.getClusterId())));
        VerificationReport report = VerificationReport.mergeReports(ParallelTasks.runTasks(
                shards.size(),
                MAX_CONCURRENT_SHARD_COUNT,
                index -> verifyShard(index, shards.get(index), checkpoint),
                finishedCount -> progressListener.accept(
                        "Verifying: %d of %d shards finished".formatted(finishedCount, shards.size()))));
        checkpoint.deleteFile();
        return report;
    }

    private VerificationReport verifyShard(int affinity, ShardPlacement shard, VerificationCheckpoint checkpoint)
            throws IOException {
        VerificationCheckpoint.Entry entry = checkpoint.findEntry(shard);
        if (entry != null) {
            progressListener.accept("Skipping shard=%d, which was exact at time=%s"
                    .formatted(shard.id(), Instant.ofEpochMilli(entry.startMillis())));
            return entry.report();
        }
        long startMillis = System.currentTimeMillis();
        VerificationReport report = callWithFailover(
                affinity,
                server -> server.callWithoutTimeout(
                        AdminProtocol.VERIFY_SHARD, new AdminProtocol.ShardRequest(shard.id())));
        checkpoint.addEntry(new VerificationCheckpoint.Entry(shard, startMillis, report));
        return report;
    }

    public AuditReport verifyGraph() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        return ParallelTasks.runTasks(
                        1,
                        1,
                        index -> callWithFailover(
                                index,
                                server -> server.callWithoutTimeout(
                                        AdminProtocol.VERIFY_GRAPH, new AdminProtocol.AuditRequest())),
                        _ -> progressListener.accept("Verifying: %d s so far"
                                .formatted(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos))))
                .getFirst();
    }

    /** An attempt can take hours, so the limit is a count and not a time. */
    private <R> R callWithFailover(int affinity, Function<AdminClient, R> call) {
        for (int attempt = 1; ; attempt++) {
            try {
                return servers.callServer(affinity, call);
            } catch (StratagraphException e) {
                if (!e.getCode().isTransient() || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                progressListener.accept("Starting again after a failure: " + e.getDetail());
            }
        }
    }
}
