package io.stratagraph.cli.backup;

import io.stratagraph.cli.AdminClient;
import io.stratagraph.cli.CommandException;
import io.stratagraph.cli.EndpointOptions;
import io.stratagraph.cli.OutputOptions;
import io.stratagraph.cli.load.BatchSender;
import io.stratagraph.cli.load.BulkLoader;
import io.stratagraph.cli.load.ProgressBar;
import io.stratagraph.cli.schema.SchemaClient;
import io.stratagraph.front.admin.schema.ApplyOptions;
import java.io.IOException;
import java.nio.file.Path;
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

    @Option(
            names = "--resume",
            description = "Continue an interrupted restore of this backup; the cluster is not empty.")
    private boolean resumes;

    @Option(names = "--allow-drop", description = "Drop the cluster's indexes and edge orders that the backup lacks.")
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
        AdminClient client = endpoint.createClient();
        if (!resumes && !client.runQuery("g.V().limit(1).id()").isEmpty()) {
            throw new CommandException(
                    "The cluster at endpoint=%s is not empty. To continue an interrupted restore, add --resume"
                            .formatted(endpoint.getEndpoint()));
        }
        new SchemaClient(client)
                .apply(manifest.schema(), new ApplyOptions(false, allowDrop, false), output::printProgress);
        try (ProgressBar progressBar = new ProgressBar(command.commandLine().getErr());
                BulkLoader loader = new BulkLoader(BatchSender.discoverServers(client), progressBar, 0, 1, false)) {
            new SnapshotImporter(directory, manifest, loader).importElements();
        }
        BackupSummary.print(output, "Restored", directory, manifest, startNanos);
        return 0;
    }
}
