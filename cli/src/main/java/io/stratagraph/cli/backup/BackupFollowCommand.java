package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.FeedConnection;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.archive.ArchiveFollower;
import io.stratagraph.client.archive.ChangeArchive;
import io.stratagraph.client.archive.HistoryReader;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.files.Location;
import io.stratagraph.protocol.backup.ArchivePage;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "follow",
        description = "Append the change feed to the backup in URL, continuously. After an interruption, run it again.")
@SuppressWarnings("NullAway.Init")
final class BackupFollowCommand implements Callable<Integer> {
    @Parameters(paramLabel = "URL", description = "A backup that was created while the change feed was on.")
    private Location location;

    @Option(names = "--until-current", description = "Exit after all that was acknowledged before the start.")
    private boolean stopsAtCurrent;

    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ChangeArchive archive = ChangeArchive.open(new BackupDirectory(location));
        FeedConnection connection = new FeedConnection(endpoint, output, stopsAtCurrent);
        ArchiveFollower follower = new ArchiveFollower(
                archive,
                cursor -> ArchivePage.BODY_CODEC.fromBytes(
                        connection.callServer(ArchivePage.OPERATION, cursor.toString())),
                new HistoryReader(connection::callServer)::fetchHistory,
                output::printProgress);
        if (stopsAtCurrent) {
            ArchiveSummary.printRange(output, archive.getStart(), follower.followUntilCurrent());
        } else {
            follower.followForever();
        }
        return 0;
    }
}
