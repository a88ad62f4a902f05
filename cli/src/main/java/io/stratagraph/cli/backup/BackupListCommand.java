package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.archive.ChangeArchive;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.files.Location;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "list", description = "Show the times that the backup in URL can restore. Needs no cluster.")
@SuppressWarnings("NullAway.Init")
final class BackupListCommand implements Callable<Integer> {
    @Parameters(paramLabel = "URL", description = "A backup.")
    private Location location;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        ChangeArchive archive = ChangeArchive.tryOpen(new BackupDirectory(location));
        if (archive == null) {
            ArchiveSummary.printSnapshotOnly(output);
        } else {
            ArchiveSummary.printRange(output, archive.getStart(), archive.findEnd());
        }
        return 0;
    }
}
