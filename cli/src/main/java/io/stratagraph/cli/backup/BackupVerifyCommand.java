package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.archive.ChangeArchive;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.files.Location;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = "Check that the backup in URL and its changes are complete and undamaged. Needs no cluster.")
@SuppressWarnings("NullAway.Init")
final class BackupVerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "URL", description = "A backup.")
    private Location path;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        long startNanos = System.nanoTime();
        BackupDirectory directory = new BackupDirectory(path);
        BackupManifest manifest = directory.verify();
        ChangeArchive archive = ChangeArchive.tryOpen(directory);
        if (archive != null) {
            output.printProgress("Verified the changes until time="
                    + Instant.ofEpochMilli(archive.verify().epochMillis()));
        }
        BackupSummary.print(output, "Verified", path, manifest, null, startNanos);
        return 0;
    }
}
