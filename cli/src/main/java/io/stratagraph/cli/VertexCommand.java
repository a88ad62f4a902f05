package io.stratagraph.cli;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.Retries;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.AdminProtocol.DropProgress;
import io.stratagraph.protocol.admin.AdminProtocol.DropRequest;
import io.stratagraph.protocol.admin.AdminProtocol.IdType;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "vertex", description = "Change one vertex in ways that exceed a transaction.")
final class VertexCommand {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Result(String id, long removedEdgeCount) {}

    @Command(
            name = "drop",
            description =
                    "Remove a vertex of any degree with its edges. If the command is interrupted, run it again or let the cluster finish.")
    void dropVertex(
            @Parameters(paramLabel = "ID", description = "The id of the vertex.") String id,
            @Option(
                            names = "--id-type",
                            defaultValue = "any",
                            paramLabel = "TYPE",
                            description = "string or integer. Needed only if vertices with both ids exist.")
                    IdType idType,
            @Mixin EndpointOptions endpoint,
            @Mixin OutputOptions output) {
        AdminClient client = endpoint.createClient().bindToCluster();
        long removedEdgeCount = 0;
        long reportedNanos = System.nanoTime();
        byte[] continuation = new byte[0];
        do {
            DropRequest request = new DropRequest(id, idType, continuation);
            DropProgress progress = Retries.callWithRetries(() -> sendStep(client, request));
            continuation = progress.continuation();
            removedEdgeCount += progress.removedEdgeCount();
            if (System.nanoTime() - reportedNanos >= PROGRESS_INTERVAL_NANOS) {
                reportedNanos = System.nanoTime();
                output.printProgress("Removed %d edges so far.".formatted(removedEdgeCount));
            }
        } while (continuation.length > 0);
        output.printResult(
                new Result(id, removedEdgeCount), "Dropped vertex %s and %d edges.".formatted(id, removedEdgeCount));
    }

    /** The first step is not resent if it may have run: the cluster may have finished the drop, and the id may have a new vertex. */
    private static DropProgress sendStep(AdminClient client, DropRequest request) {
        try {
            return client.call(AdminProtocol.DROP_VERTEX, request);
        } catch (StratagraphException e) {
            if (request.continuation().length == 0 && e.getCode() == ErrorCode.UNKNOWN_OUTCOME) {
                throw new CommandException(
                        e.getMessage()
                                + "\nThe drop may have begun, and the cluster then finishes it. If the vertex stays, run the command again.",
                        e);
            }
            throw e;
        }
    }
}
