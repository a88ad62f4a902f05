package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.FrontServers;
import io.stratagraph.client.archive.ArchivedState;
import io.stratagraph.client.archive.ChangeArchive;
import io.stratagraph.client.archive.RestorePoint;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.backup.ElementDigest;
import io.stratagraph.client.backup.RestoreRequests;
import io.stratagraph.client.backup.SnapshotImporter;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.client.load.ProgressBar;
import io.stratagraph.client.load.ServerDiscovery;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.snapshot.ClusterSnapshot;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.RestoreBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
        List<AdminClient> servers = ServerDiscovery.discoverServers(endpoint.createClient(), output::printProgress);
        if (hasVertex(servers.getFirst())) {
            // Fails before the long merge, if it fails for every state.
            fetchUnfinishedDigest(servers.getFirst());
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
            restoreState(servers, state.directory(), manifest, state.digest());
            BackupSummary.printRestore(output, path, manifest, position, startNanos);
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanup);
            PathUtils.deleteDirectory(workDirectory);
        }
        return 0;
    }

    private static boolean hasVertex(AdminClient client) {
        return !client.runQuery("g.V().limit(1).id()").isEmpty();
    }

    private void restoreState(
            List<AdminClient> servers, BackupDirectory directory, BackupManifest manifest, String digest)
            throws IOException, InterruptedException {
        AdminClient client = servers.getFirst();
        boolean isResumed = hasVertex(client);
        SchemaClient schema = new SchemaClient(client);
        SchemaSpec spec = schema.addCurrentFeed(manifest.schema());
        if (isResumed) {
            checkResumable(client, digest);
            // An earlier attempt may have applied a rule that this one omits.
            boolean keepsRules = !expiryConsent.hasOmittedRule(schema.show());
            schema.apply(spec, new ApplyOptions(keepsRules, !keepsRules && allowDrop, false), output::printProgress);
        } else {
            schema.apply(spec, new ApplyOptions(false, allowDrop, false), output::printProgress);
            client.callWithRetries(RestoreBatch.BEGIN_OPERATION, digest.getBytes(StandardCharsets.UTF_8));
        }
        RestoreRequests requests = new RestoreRequests(digest, isResumed);
        importElements(servers, directory, manifest, requests);
        long omittedEdgeCount = requests.getOmittedEdgeCount();
        if (!compareDigests(servers, directory, manifest, omittedEdgeCount)) {
            output.printProgress("The cluster differs from the backup; comparing each element.");
            importElements(servers, directory, manifest, new RestoreRequests(digest, true));
            compareDigests(servers, directory, manifest, omittedEdgeCount);
        }
        client.callWithRetries(RestoreBatch.END_OPERATION, digest.getBytes(StandardCharsets.UTF_8));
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
    private static String fetchUnfinishedDigest(AdminClient client) {
        String digest =
                new String(client.callWithRetries(RestoreBatch.STATUS_OPERATION, new byte[0]), StandardCharsets.UTF_8);
        if (digest.isEmpty()) {
            throw new CommandException(
                    "The cluster at endpoint=%s is not empty and has no unfinished restore; restore into an empty cluster"
                            .formatted(client.getEndpoint()));
        }
        return digest;
    }

    private void checkResumable(AdminClient client, String digest) {
        String unfinishedDigest = fetchUnfinishedDigest(client);
        String prefix = "The cluster at endpoint=%s is not empty".formatted(client.getEndpoint());
        if (!unfinishedDigest.equals(digest)) {
            throw new CommandException(
                    "%s: it has an unfinished restore of another backup or time, with digest=%s; this restore of directory=%s has digest=%s"
                            .formatted(prefix, unfinishedDigest, path, digest));
        }
        if (!resumes) {
            throw new CommandException(prefix + ". To continue its unfinished restore of this backup, add --resume");
        }
    }

    private void importElements(
            List<AdminClient> servers, BackupDirectory directory, BackupManifest manifest, RestoreRequests requests)
            throws IOException, InterruptedException {
        try (ProgressBar progressBar = new ProgressBar(command.commandLine().getErr());
                BulkLoader loader = new BulkLoader(requests.createSender(servers), progressBar, 0, 1, false)) {
            new SnapshotImporter(directory, manifest, loader, requests).importElements();
        }
    }

    /**
     * Throws if the counts of elements differ, and returns whether their digests are equal too. Those also differ for omitted
     * edges, and for equal values in another encoding, so only a resumed import can tell that a client has changed an element.
     */
    private boolean compareDigests(
            List<AdminClient> servers, BackupDirectory directory, BackupManifest manifest, long omittedEdgeCount)
            throws IOException, InterruptedException {
        ElementDigest vertices;
        ElementDigest edges;
        try (ClusterSnapshot snapshot = ClusterSnapshot.pinSnapshot(
                new ClusterSnapshot.Connection(new FrontServers(servers), 0, output::printProgress))) {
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
