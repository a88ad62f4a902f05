package io.stratagraph.client.schema;

import io.stratagraph.client.AdminClient;
import io.stratagraph.client.Retries;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.schema.DurationText;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.AdminMethod;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.BuildProgress;
import io.stratagraph.protocol.admin.SchemaChange;
import io.stratagraph.protocol.admin.SchemaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Drives a schema change through a front server. */
public final class SchemaClient {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    private final AdminClient client;

    public SchemaClient(AdminClient client) {
        this.client = client;
    }

    public SchemaReport show() {
        return client.call(AdminProtocol.SHOW_SCHEMA);
    }

    /**
     * Makes {@code spec} the schema and returns when its indexes are ready. An index that existing data violates is not
     * added; the others are finished before that failure is thrown. A dry run returns the change at once.
     */
    public SchemaChange apply(SchemaSpec spec, ApplyOptions options, Consumer<String> progressListener) {
        // Fails at once, without retries, if the endpoint is wrong.
        show();
        SchemaChange change =
                callWithRetries(AdminProtocol.APPLY_SCHEMA, new AdminProtocol.ApplyRequest(spec, options));
        if (!options.dryRun()) {
            buildIndexes(progressListener);
            checkReady(spec);
        }
        return change;
    }

    /**
     * Adds the entries of {@code spec} for a command that is repeated to restart nodes. Its file may be older than the schema, so
     * its expiry rules, which delete data, apply only to a cluster that never had a schema. Nor does it change the retention of a change feed.
     */
    public void applyAtStart(SchemaSpec spec, Consumer<String> progressListener) {
        SchemaReport current = show();
        boolean isFirstSchema = current.version() == Schema.EMPTY.version();
        apply(
                        isFirstSchema
                                ? spec
                                : new SchemaSpec(spec.indexes(), spec.edgeOrders())
                                        .withFeed(current.changeFeed() == null ? spec.feed() : null),
                        ApplyOptions.KEEP_EXISTING,
                        progressListener)
                .added()
                .forEach(entry -> progressListener.accept("Added " + entry));
        for (ExpiryRule rule : spec.expiryRules()) {
            if (!isFirstSchema && !current.expiry().contains(SchemaReport.Expiry.of(rule))) {
                progressListener.accept(
                        "Not added, because the cluster already has a schema: %s. Use `schema apply` for that."
                                .formatted(SchemaChange.describeExpiryRule(rule)));
            }
        }
    }

    /** Returns {@code spec} with the change feed that the cluster has now. */
    public SchemaSpec addCurrentFeed(SchemaSpec spec) {
        SchemaReport.ChangeFeed feed = show().changeFeed();
        return spec.withFeed(
                feed == null
                        ? null
                        : new FeedConfig(
                                DurationText.parseSeconds(feed.retention()).orElseThrow()));
    }

    /** Like {@link #apply}, but changes nothing once another command has replaced or removed {@code marker}. */
    public void applyForRestore(
            String marker, SchemaSpec spec, ApplyOptions options, Consumer<String> progressListener) {
        try {
            callWithRetries(
                    AdminProtocol.APPLY_RESTORE_SCHEMA, new AdminProtocol.RestoreSchemaRequest(marker, spec, options));
        } catch (CommandException e) {
            if (!AdminClient.isUnknownOperation(e)) {
                throw e;
            }
            callWithRetries(AdminProtocol.APPLY_SCHEMA, new AdminProtocol.ApplyRequest(spec, options));
        }
        buildIndexes(progressListener);
        checkReady(spec);
    }

    private void buildIndexes(Consumer<String> progressListener) {
        List<String> failures = new ArrayList<>();
        long reportedNanos = System.nanoTime();
        byte[] continuation = new byte[0];
        BuildProgress progress;
        do {
            progress = callWithRetries(AdminProtocol.BUILD_INDEXES, new AdminProtocol.BuildRequest(continuation));
            continuation = progress.continuation();
            failures.addAll(progress.failures());
            if (System.nanoTime() - reportedNanos >= PROGRESS_INTERVAL.toNanos()) {
                reportedNanos = System.nanoTime();
                progressListener.accept(progress.message());
            }
        } while (!progress.done());
        if (!failures.isEmpty()) {
            throw new CommandException(String.join("\n", failures));
        }
    }

    private void checkReady(SchemaSpec spec) {
        SchemaReport schema = Retries.callWithRetries(this::show);
        for (SchemaSpec.Index index : spec.indexes()) {
            if (!schema.indexes().contains(SchemaReport.Index.of(index, SchemaReport.Index.READY))) {
                throw new CommandException(
                        "index=%s was dropped while it was being built; apply the schema again to see why"
                                .formatted(index.scope().getName()));
            }
        }
    }

    /** Every schema operation is idempotent, so an unknown outcome is retried too. */
    private <Q, R> R callWithRetries(AdminMethod<Q, R> method, Q request) {
        return Retries.callWithRetries(() -> client.call(method, request));
    }
}
