package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.FrontServers;
import io.stratagraph.client.Retries;
import io.stratagraph.client.archive.ArchivedState;
import io.stratagraph.client.archive.ChangeArchive;
import io.stratagraph.client.archive.RestorePoint;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.backup.ElementDigest;
import io.stratagraph.client.backup.RestoreRequests;
import io.stratagraph.client.backup.RestoreRun;
import io.stratagraph.client.backup.SnapshotImporter;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.client.load.ProgressBar;
import io.stratagraph.client.load.ServerDiscovery;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.snapshot.ClusterSnapshot;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.RestoreBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "restore",
        description = "Load a backup and its schema into an empty cluster of any size. Checks all files first.")
@SuppressWarnings("NullAway.Init")
final class BackupRestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "URL", description = "A backup on this machine, or s3://BUCKET/PATH.")
    private Location path;

    @Option(
            names = "--work-directory",
            paramLabel = "DIRECTORY",
            description = "Where a backup with changes is merged first (default: ${DEFAULT-VALUE}).")
    private Path workParent = Path.of(System.getProperty("java.io.tmpdir"));

    private @Nullable RestorePoint point;

    @Option(names = "--resume", description = "Continue an unfinished restore of this backup.")
    private boolean resumes;

    @Option(
            names = "--allow-drop",
            description = "Drop the cluster's indexes, edge orders and expiry rules that the backup lacks.")
    private boolean allowDrop;

    @Mixin
    private ExpiryConsent expiryConsent;

    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    private ServerDiscovery discovery;
    private FrontServers servers;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description =
                    "Restore the state at this time, in ISO 8601 with an offset, or at this cursor (default: the latest).")
    void setPoint(String text) {
        try {
            point = RestorePoint.parse(text);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), "--until: " + e.getMessage());
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        BackupDirectory backup = new BackupDirectory(path);
        backup.readManifest();
        discovery = ServerDiscovery.discoverServers(endpoint.createClient(), output::printProgress);
        servers = new FrontServers(discovery::getServers);
        if (hasVertex()) {
            // Fails before the long merge, if it fails for every state.
            fetchUnfinishedMarker();
        }
        Path workDirectory = Files.createTempDirectory(workParent, "stratagraph-restore-");
        Thread cleanup = new Thread(() -> FileUtils.deleteQuietly(workDirectory.toFile()));
        Runtime.getRuntime().addShutdownHook(cleanup);
        try {
            ArchivedState state = ArchivedState.buildState(backup, point, workDirectory, output::printProgress);
            BackupManifest manifest =
                    state.manifest().withSchema(expiryConsent.selectSchema(state, output::printProgress));
            ChangeArchive.Position position = state.position();
            if (position != null) {
                output.printProgress("Restoring the state at cursor=%s. After an interruption, add --resume%s"
                        .formatted(position.cursor(), point == null ? " --until " + position.cursor() : ""));
            }
            restoreState(state.directory(), manifest, state.digest());
            BackupSummary.printRestore(output, path, manifest, position, startNanos);
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanup);
            PathUtils.deleteDirectory(workDirectory);
        }
        return 0;
    }

    private boolean hasVertex() {
        return Retries.callWithRetries(() -> servers.callServer(
                0, server -> !server.runQuery("g.V().limit(1).id()").isEmpty()));
    }

    /**
     * Changes the schema only after it has claimed the cluster, which also pauses expiry. A resumed restore replaces the schema too, since
     * an earlier attempt may have had the same elements at another time, or another {@code --expiry}.
     */
    private RestoreRun claimCluster(SchemaSpec backupSchema, String digest, boolean isResumed) {
        SchemaClient schema = new SchemaClient(servers.callServer(0, server -> server));
        SchemaSpec spec = schema.addCurrentFeed(backupSchema);
        RestoreRun run = isResumed
                ? RestoreRun.resumeRestore(servers, fetchResumableMarker(digest))
                : RestoreRun.beginRestore(servers, digest);
        try {
            schema.applyForRestore(
                    run.marker(), spec, new ApplyOptions(false, allowDrop, false), output::printProgress);
        } catch (StratagraphException refusal) {
            if (!isResumed && !refusal.getCode().isTransient()) {
                run.endRestore();
            }
            throw refusal;
        }
        return run;
    }

    private void restoreState(BackupDirectory directory, BackupManifest manifest, String digest)
            throws IOException, InterruptedException {
        boolean isResumed = hasVertex();
        RestoreRun run = claimCluster(manifest.schema(), digest, isResumed);
        RestoreRequests requests = new RestoreRequests(run.marker(), isResumed);
        importElements(directory, manifest, requests);
        long omittedEdgeCount = requests.getOmittedEdgeCount();
        if (!compareDigests(directory, manifest, omittedEdgeCount)) {
            output.printProgress("The cluster differs from the backup; comparing each element.");
            importElements(directory, manifest, new RestoreRequests(run.marker(), true));
            compareDigests(directory, manifest, omittedEdgeCount);
        }
        run.endRestore();
        if (omittedEdgeCount > 0) {
            throw new CommandException(
                    "The backup is of a damaged graph: omittedEdgeCount=%d of its edgeCount=%d lack a vertex or repeat an id. The restore has ended with all other elements. Among the omitted: %s"
                            .formatted(
                                    omittedEdgeCount,
                                    manifest.edgeCount(),
                                    String.join("; ", requests.describeOmittedEdges())));
        }
    }

    /** Throws if the cluster, which has a vertex, has no unfinished restore. */
    private String fetchUnfinishedMarker() {
        String marker = RestoreRun.fetchMarker(servers);
        if (marker.isEmpty()) {
            throw new CommandException(
                    "The cluster at endpoint=%s is not empty and has no unfinished restore; restore into an empty cluster"
                            .formatted(endpoint.getEndpoint()));
        }
        return marker;
    }

    private String fetchResumableMarker(String digest) {
        String marker = fetchUnfinishedMarker();
        String prefix = "The cluster at endpoint=%s is not empty".formatted(endpoint.getEndpoint());
        if (!RestoreBatch.getStateId(marker).equals(RestoreBatch.getStateId(digest))) {
            throw new CommandException(
                    "%s: it has an unfinished restore of another backup or time, with digest=%s; this restore of directory=%s has digest=%s"
                            .formatted(prefix, RestoreBatch.getStateId(marker), path, RestoreBatch.getStateId(digest)));
        }
        if (!resumes) {
            throw new CommandException(prefix + ". To continue its unfinished restore of this backup, add --resume");
        }
        return marker;
    }

    private void importElements(BackupDirectory directory, BackupManifest manifest, RestoreRequests requests)
            throws IOException, InterruptedException {
        try (ProgressBar progressBar = new ProgressBar(command.commandLine().getErr());
                BulkLoader loader = new BulkLoader(requests.createSender(discovery), progressBar, 0, 1, false)) {
            new SnapshotImporter(directory, manifest, loader, requests).importElements();
        }
    }

    /**
     * Throws if the counts of elements differ, and returns whether their digests are equal too. Those also differ for omitted
     * edges, and for equal values in another encoding, so only a resumed import can tell that a client has changed an element.
     */
    private boolean compareDigests(BackupDirectory directory, BackupManifest manifest, long omittedEdgeCount)
            throws IOException, InterruptedException {
        ElementDigest vertices;
        ElementDigest edges;
        try (ClusterSnapshot snapshot =
                ClusterSnapshot.pinSnapshot(new ClusterSnapshot.Connection(servers, 0, output::printProgress))) {
            vertices = ElementDigest.digestSnapshot(snapshot, ElementKind.VERTICES);
            edges = ElementDigest.digestSnapshot(snapshot, ElementKind.EDGES);
        }
        long expectedEdgeCount = manifest.edgeCount() - omittedEdgeCount;
        if (vertices.count() != manifest.vertexCount() || edges.count() != expectedEdgeCount) {
            throw new CommandException(
                    "The cluster has vertexCount=%d and edgeCount=%d, but the backup has %d and %d, so clients have written since the restore began; drop what they added and resume, or restore into an empty cluster"
                            .formatted(vertices.count(), edges.count(), manifest.vertexCount(), expectedEdgeCount));
        }
        return vertices.equals(ElementDigest.digestBackup(directory, manifest, ElementKind.VERTICES))
                && edges.equals(ElementDigest.digestBackup(directory, manifest, ElementKind.EDGES));
    }
}
