package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.JobOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.backup.BackupWriter;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.ResumableOutput;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "create",
        description = "Save one snapshot, with every write acknowledged so far, while the cluster serves.")
@SuppressWarnings("NullAway.Init")
final class BackupCreateCommand implements Callable<Integer> {
    @Parameters(paramLabel = "URL", description = "A new or empty directory on this machine, or s3://BUCKET/PATH.")
    private Location path;

    @Option(names = "--resume", description = "Continue the interrupted backup in URL, at its snapshot.")
    private boolean resumes;

    @Mixin
    private JobOptions job;

    @Mixin
    private OutputOptions output;

    private @Nullable String cursor;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        BackupManifest manifest = new ResumableOutput(path)
                .runJob(job.openConnection(output), "backup create", resumes, (snapshot, files) -> {
                    cursor = snapshot.findFeedCursor();
                    return BackupWriter.writeBackup(snapshot, snapshot.getSession(), files);
                });
        BackupSummary.print(output, "Saved", path, manifest, cursor, startNanos);
        return 0;
    }
}
