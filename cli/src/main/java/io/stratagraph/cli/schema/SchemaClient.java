package io.stratagraph.cli.schema;

import io.stratagraph.cli.AdminClient;
import io.stratagraph.cli.CommandException;
import io.stratagraph.cli.Json;
import io.stratagraph.cli.Retries;
import io.stratagraph.front.admin.schema.ApplyOptions;
import io.stratagraph.front.admin.schema.BuildProgress;
import io.stratagraph.front.admin.schema.SchemaChange;
import io.stratagraph.front.admin.schema.SchemaOperations;
import io.stratagraph.front.admin.schema.SchemaReport;
import io.stratagraph.model.schema.SchemaSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Drives a schema change through a front server. */
public final class SchemaClient {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    private final AdminClient client;

    public SchemaClient(AdminClient client) {
        this.client = client;
    }

    public SchemaReport show() {
        return callOperation(SchemaOperations.SHOW, Map.of(), SchemaReport.class);
    }

    /**
     * Makes {@code spec} the schema and returns when its indexes are ready. An index that existing data violates is not
     * added; the others are finished before that failure is thrown. A dry run returns the change at once.
     */
    public SchemaChange apply(SchemaSpec spec, ApplyOptions options, Consumer<String> progressListener) {
        // Fails at once, without retries, if the endpoint is wrong.
        show();
        SchemaChange change = callWithRetries(
                SchemaOperations.APPLY, new SchemaOperations.ApplyRequest(spec, options), SchemaChange.class);
        if (!options.dryRun()) {
            buildIndexes(progressListener);
            checkReady(spec);
        }
        return change;
    }

    private void buildIndexes(Consumer<String> progressListener) {
        List<String> failures = new ArrayList<>();
        long reportedNanos = System.nanoTime();
        byte[] continuation = new byte[0];
        BuildProgress progress;
        do {
            progress = callWithRetries(
                    SchemaOperations.BUILD, new SchemaOperations.BuildRequest(continuation), BuildProgress.class);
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
        SchemaReport schema = callWithRetries(SchemaOperations.SHOW, Map.of(), SchemaReport.class);
        for (SchemaSpec.Index index : spec.indexes()) {
            SchemaReport.Index expected = new SchemaReport.Index(
                    index.label(), index.property(), index.type().getName(), index.unique(), SchemaReport.Index.READY);
            if (!schema.indexes().contains(expected)) {
                throw new CommandException(
                        "index=%s.%s was dropped while it was being built; apply the schema again to see why"
                                .formatted(index.label(), index.property()));
            }
        }
    }

    /** Every schema operation is idempotent, so an unknown outcome is retried too. */
    private <R> R callWithRetries(String operation, Object request, Class<R> responseType) {
        return Retries.callWithRetries(() -> callOperation(operation, request, responseType));
    }

    private <R> R callOperation(String operation, Object request, Class<R> responseType) {
        return Json.MAPPER.convertValue(client.callJson(operation, request), responseType);
    }
}
