package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.files.Location;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The result of each backup command. */
record BackupSummary(String directory, long vertexCount, long edgeCount, int indexCount, double seconds) {
    static void print(
            OutputOptions output,
            String verb,
            Location directory,
            BackupManifest manifest,
            @Nullable String cursor,
            long startNanos) {
        BackupSummary summary = new BackupSummary(
                directory.toString(),
                manifest.vertexCount(),
                manifest.edgeCount(),
                manifest.schema().indexes().size(),
                (System.nanoTime() - startNanos) / 1e9);
        output.printSnapshotResult(
                summary,
                String.format(
                        Locale.ROOT,
                        "%s %,d vertices, %,d edges and %d index definitions in %.1f s.",
                        verb,
                        summary.vertexCount,
                        summary.edgeCount,
                        summary.indexCount,
                        summary.seconds),
                cursor);
    }
}
