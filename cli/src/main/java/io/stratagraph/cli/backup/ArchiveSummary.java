package io.stratagraph.cli.backup;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.archive.ChangeArchive.Position;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The range that a backup can restore. All components are null if it has only a snapshot without a time. */
record ArchiveSummary(
        @Nullable String earliestTime,
        @Nullable String latestTime,
        @Nullable String earliestCursor,
        @Nullable String latestCursor) {
    static void printRange(OutputOptions output, Position start, Position end) {
        ArchiveSummary summary = new ArchiveSummary(
                Instant.ofEpochMilli(start.epochMillis()).toString(),
                Instant.ofEpochMilli(end.epochMillis()).toString(),
                start.cursor().toString(),
                end.cursor().toString());
        output.printResult(
                summary,
                "The backup restores any time from %s to %s.".formatted(summary.earliestTime, summary.latestTime));
    }

    static void printSnapshotOnly(OutputOptions output) {
        output.printResult(
                new ArchiveSummary(null, null, null, null),
                "The backup restores only its snapshot, because the change feed was off.");
    }
}
