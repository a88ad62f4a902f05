package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.backup.SnapshotExporter;
import io.stratagraph.model.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "create",
        description = "Save one snapshot, with every write acknowledged so far, while the cluster serves.")
@SuppressWarnings("NullAway.Init")
final class BackupCreateCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory on this machine.")
    private Path path;

    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        BackupDirectory directory = new BackupDirectory(path);
        directory.createEmpty();
        SnapshotExporter exporter = new SnapshotExporter(
                endpoint.createClient().bindToCluster(), directory::createDataFile, output::printProgress);
        BackupManifest manifest;
        try {
            manifest = exporter.export();
        } catch (CommandException e) {
            throw new CommandException(
                    "The backup is incomplete; delete directory=%s and create it again. %s"
                            .formatted(path, e.getMessage()),
                    e);
        }
        directory.complete(manifest);
        BackupSummary.print(output, "Saved", directory, manifest, startNanos);
        return 0;
    }
}
