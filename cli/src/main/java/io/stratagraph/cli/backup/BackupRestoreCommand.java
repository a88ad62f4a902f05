package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.client.FrontServers;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.backup.ElementDigest;
import io.stratagraph.client.backup.RestoreRequests;
import io.stratagraph.client.backup.SnapshotImporter;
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
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "restore",
        description = "Load a backup and its schema into an empty cluster of any size. Checks all files first.")
@SuppressWarnings("NullAway.Init")
final class BackupRestoreCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "A backup on this machine.")
    private Path path;

    @Option(names = "--resume", description = "Continue an unfinished restore of this backup.")
    private boolean resumes;

    @Option(
            names = "--allow-drop",
            description = "Drop the cluster's indexes, edge orders and expiry rules that the backup lacks.")
    private boolean allowDrop;

    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        BackupDirectory directory = new BackupDirectory(path);
        BackupManifest manifest = directory.verify();
        String digest = directory.computeDigest();
        List<AdminClient> servers = ServerDiscovery.discoverServers(endpoint.createClient(), output::printProgress);
        AdminClient client = servers.getFirst();
        boolean isResumed = !client.runQuery("g.V().limit(1).id()").isEmpty();
        SchemaClient schema = new SchemaClient(client);
        SchemaSpec spec = schema.addCurrentFeed(manifest.schema());
        if (isResumed) {
            checkResumable(client, digest);
            schema.apply(spec, ApplyOptions.KEEP_EXISTING, output::printProgress);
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
        BackupSummary.print(output, "Restored", directory, manifest, null, startNanos);
        return 0;
    }

    private void checkResumable(AdminClient client, String digest) {
        String unfinishedDigest =
                new String(client.callWithRetries(RestoreBatch.STATUS_OPERATION, new byte[0]), StandardCharsets.UTF_8);
        String prefix = "The cluster at endpoint=%s is not empty".formatted(client.getEndpoint());
        if (unfinishedDigest.isEmpty()) {
            throw new CommandException(prefix + " and has no unfinished restore; restore into an empty cluster");
        }
        if (!unfinishedDigest.equals(digest)) {
            throw new CommandException(
                    "%s: it has an unfinished restore of another backup, whose SHA256SUMS file has digest=%s; that of directory=%s has digest=%s"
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
