package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.backup.BackupDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "verify",
        description = "Check that the backup in DIRECTORY is complete and undamaged. Needs no cluster.")
@SuppressWarnings("NullAway.Init")
final class BackupVerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "A backup.")
    private Path path;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        long startNanos = System.nanoTime();
        BackupDirectory directory = new BackupDirectory(path);
        BackupSummary.print(output, "Verified", directory, directory.verify(), null, startNanos);
        return 0;
    }
}
