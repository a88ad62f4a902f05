package io.stratagraph.cli;

import io.stratagraph.cli.options.JobOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.export.GraphExporter;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.LabelSearch;
import io.stratagraph.client.snapshot.ResumableOutput;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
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
            paramLabel = "A,B",
            description = "Write only these vertices, and the edges between them (default: all).")
    private List<String> vertexLabelLists = new ArrayList<>();

    @Option(names = "--edge-labels", paramLabel = "A,B", description = "Write only these edges (default: all).")
    private List<String> edgeLabelLists = new ArrayList<>();

    @Option(names = "--resume", description = "Continue the interrupted export in URL, at its snapshot.")
    private boolean resumes;

    @Mixin
    private JobOptions job;

    @Mixin
    private OutputOptions output;

    private @Nullable String cursor;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<String> vertexLabels = job.parseLabels("--vertex-labels", vertexLabelLists);
        List<String> edgeLabels = job.parseLabels("--edge-labels", edgeLabelLists);
        List<String> notices = new ArrayList<>();
        long startNanos = System.nanoTime();
        GraphExporter.Summary summary = new ResumableOutput(directory)
                .runJob(
                        job.openConnection(output),
                        "export --vertex-labels %s --edge-labels %s".formatted(vertexLabels, edgeLabels),
                        resumes,
                        (snapshot, files) -> {
                            cursor = snapshot.findFeedCursor();
                            LabelSearch.findUnknownLabels(snapshot, ElementKind.VERTICES, vertexLabels)
                                    .forEach(label -> notices.add("No vertex has label=" + label));
                            LabelSearch.findUnknownLabels(snapshot, ElementKind.EDGES, edgeLabels)
                                    .forEach(label -> notices.add("No edge has label=" + label));
                            return new GraphExporter(vertexLabels, edgeLabels).writeFiles(snapshot, files);
                        });
        notices.forEach(notice -> output.printProgress(notice + "; is it mistyped?"));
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
