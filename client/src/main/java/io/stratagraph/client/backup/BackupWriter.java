package io.stratagraph.client.backup;

import io.stratagraph.client.snapshot.ClusterSnapshot;
import io.stratagraph.client.snapshot.ResumableOutput;
import io.stratagraph.client.snapshot.SnapshotSource;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import io.stratagraph.protocol.backup.BackupMethods.Selection;
import io.stratagraph.protocol.backup.BackupMethods.Session;
import java.io.IOException;
import java.util.List;

/** Copies a snapshot into the files of a {@link BackupDirectory}. */
public final class BackupWriter {
    private BackupWriter() {}

    public static BackupManifest writeBackup(ClusterSnapshot snapshot, ResumableOutput output)
            throws IOException, InterruptedException {
        long vertexCount =
                writeDataFiles(snapshot, output, ElementKind.VERTICES, new BackupMethods.Vertices(List.of(), null));
        long edgeCount = writeDataFiles(snapshot, output, ElementKind.EDGES, new BackupMethods.Edges(List.of()));
        Session session = snapshot.getSession();
        BackupManifest manifest = new BackupManifest(
                BackupManifest.FORMAT_VERSION,
                session.snapshot().timestamp(),
                session.snapshot().holders().size(),
                vertexCount,
                edgeCount,
                session.schema());
        new BackupDirectory(output.getDirectory()).complete(manifest);
        return manifest;
    }

    private static long writeDataFiles(
            SnapshotSource snapshot, ResumableOutput output, ElementKind kind, Selection selection)
            throws IOException, InterruptedException {
        BackupDirectory directory = new BackupDirectory(output.getDirectory());
        return output.writePartitions(snapshot, kind, (partition, reader) -> {
            long recordCount = 0;
            try (BlockFile.Writer file = new BlockFile.Writer(directory.getDataFile(kind, partition))) {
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
