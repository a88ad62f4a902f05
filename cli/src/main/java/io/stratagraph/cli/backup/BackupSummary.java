package io.stratagraph.cli.backup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.archive.ChangeArchive;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.files.Location;
import io.stratagraph.protocol.admin.Json;
import java.time.Instant;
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
        BackupSummary summary = create(directory, manifest, startNanos);
        output.printSnapshotResult(summary, summary.formatText(verb), cursor);
    }

    /** The time reveals a follower that had stopped. */
    static void printRestore(
            OutputOptions output,
            Location directory,
            BackupManifest manifest,
            ChangeArchive.@Nullable Position position,
            long startNanos) {
        BackupSummary summary = create(directory, manifest, startNanos);
        ObjectNode result = Json.MAPPER.valueToTree(summary);
        String text = summary.formatText("Restored");
        if (position != null) {
            Instant time = Instant.ofEpochMilli(position.epochMillis());
            result.put("restored_time", time.toString());
            text += "\nThe graph is that of time=%s.".formatted(time);
        }
        output.printResult(result, text);
    }

    private static BackupSummary create(Location directory, BackupManifest manifest, long startNanos) {
        return new BackupSummary(
                directory.toString(),
                manifest.vertexCount(),
                manifest.edgeCount(),
                manifest.schema().indexes().size(),
                (System.nanoTime() - startNanos) / 1e9);
    }

    private String formatText(String verb) {
        return String.format(
                Locale.ROOT,
                "%s %,d vertices, %,d edges and %d index definitions in %.1f s.",
                verb,
                vertexCount,
                edgeCount,
                indexCount,
                seconds);
    }
}
