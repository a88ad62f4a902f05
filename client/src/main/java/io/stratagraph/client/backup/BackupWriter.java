package io.stratagraph.client.backup;

import io.stratagraph.client.snapshot.OutputDirectory;
import io.stratagraph.client.snapshot.OutputDirectory.WrittenFiles;
import io.stratagraph.client.snapshot.SnapshotSource;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import io.stratagraph.protocol.backup.BackupMethods.Selection;
import io.stratagraph.protocol.backup.BackupMethods.Session;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Copies a snapshot into the files of a {@link BackupDirectory}. */
public final class BackupWriter {
    private BackupWriter() {}

    public static BackupManifest writeBackup(SnapshotSource snapshot, Session session, OutputDirectory output)
            throws IOException, InterruptedException {
        WrittenFiles vertices =
                writeDataFiles(snapshot, output, ElementKind.VERTICES, new BackupMethods.Vertices(List.of(), null));
        WrittenFiles edges = writeDataFiles(snapshot, output, ElementKind.EDGES, new BackupMethods.Edges(List.of()));
        FeedCursor cursor = session.cursor();
        BackupManifest manifest = new BackupManifest(
                cursor == null ? BackupManifest.FORMAT_VERSION : BackupManifest.FEED_FORMAT_VERSION,
                session.snapshot().timestamp(),
                session.snapshot().holders().size(),
                vertices.recordCount(),
                edges.recordCount(),
                session.schema().withFeed(null));
        BackupDirectory.complete(
                output,
                manifest,
                cursor == null ? null : new FeedStart(cursor.toString(), session.epochMillis()),
                Stream.concat(vertices.checksumLines().stream(), edges.checksumLines().stream()));
        return manifest;
    }

    private static WrittenFiles writeDataFiles(
            SnapshotSource snapshot, OutputDirectory output, ElementKind kind, Selection selection)
            throws IOException, InterruptedException {

        return output.writePartitions(snapshot, kind, (partition, reader) -> {
            long recordCount = 0;
            try (BlockFile.Writer file =
                    new BlockFile.Writer(output.createGzipFile(BackupDirectory.getDataFileName(kind, partition)))) {
                for (Page page : reader.readPages(selection)) {
                    file.writeBlock(page.records());
                    recordCount += page.recordCount();
                }
                file.finish();
            }
            return recordCount;
        });
    }
}
