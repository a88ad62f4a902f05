package io.stratagraph.cli;

import io.stratagraph.cli.options.JobOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.export.GraphExporter;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.ResumableOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code export} command. */
@Command(name = "export", description = "Write one snapshot as gzipped CSV files that `load` reads back.")
@SuppressWarnings("NullAway.Init")
final class ExportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "URL", description = "A new or empty directory on this machine, or s3://BUCKET/PATH.")
    private Location directory;

    @Option(
            names = "--vertex-labels",
            split = ",",
            paramLabel = "LABEL",
            description = "Write only these vertices, and the edges between them (default: all).")
    private List<String> vertexLabels = new ArrayList<>();

    @Option(
            names = "--edge-labels",
            split = ",",
            paramLabel = "LABEL",
            description = "Write only these edges (default: all).")
    private List<String> edgeLabels = new ArrayList<>();

    @Option(names = "--resume", description = "Continue the interrupted export in URL, at its snapshot.")
    private boolean resumes;

    @Mixin
    private JobOptions job;

    @Mixin
    private OutputOptions output;

    private @Nullable String cursor;

    @Override
    public Integer call() throws IOException, InterruptedException {
        job.checkLabels("--vertex-labels");
        job.checkLabels("--edge-labels");
        long startNanos = System.nanoTime();
        GraphExporter.Summary summary = new ResumableOutput(directory)
                .runJob(
                        job.openConnection(output),
                        "export --vertex-labels %s --edge-labels %s".formatted(vertexLabels, edgeLabels),
                        resumes,
                        (snapshot, files) -> {
                            cursor = snapshot.findFeedCursor();
                            return new GraphExporter(vertexLabels, edgeLabels).writeFiles(snapshot, files);
                        });
        output.printSnapshotResult(
                summary,
                String.format(
                        Locale.ROOT,
                        "Exported %,d vertices and %,d edges to %s in %.1f s.",
                        summary.vertexCount(),
                        summary.edgeCount(),
                        directory,
                        (System.nanoTime() - startNanos) / 1e9),
                cursor);
        return 0;
    }
}
