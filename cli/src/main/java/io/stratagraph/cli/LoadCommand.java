package io.stratagraph.cli;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.TerminalText;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.load.BatchSender;
import io.stratagraph.client.load.BulkLoader;
import io.stratagraph.client.load.CsvLoader;
import io.stratagraph.client.load.CsvOptions;
import io.stratagraph.client.load.ProgressBar;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code load} command. */
@Command(
        name = "load",
        description =
                "Load CSV files, plain or in Amazon Neptune's Gremlin format. After an interruption, run it again.")
@SuppressWarnings("NullAway.Init")
final class LoadCommand implements Callable<Integer> {
    @Parameters(
            arity = "1",
            paramLabel = "FILE",
            description =
                    "Vertex files, edge files or directories of them, local or as s3://BUCKET/PATH, in any order; plain, gzip or bzip2.")
    private List<Location> paths;

    @Option(
            names = "--update-single",
            description = "Replace a different value of a single-valued property instead of refusing the row.")
    private boolean replacesSingleValues;

    @Option(
            names = "--default-cardinality",
            paramLabel = "NAME",
            description =
                    "The cardinality of vertex columns that name none and are no arrays: ${COMPLETION-CANDIDATES} (default: refuse a second value).")
    private CsvOptions.@Nullable Cardinality defaultCardinality;

    @Option(
            names = "--round-numbers",
            description =
                    "Round a number that has more digits than its Float or Double column holds instead of refusing the row.")
    private boolean roundsNumbers;

    @Option(
            names = "--max-errors",
            paramLabel = "N",
            description = "Stop after this many bad rows (default: ${DEFAULT-VALUE}).")
    private int maxBadRowCount = 100;

    @Option(
            names = "--encoding",
            description = "The encoding of files without a byte order mark (default: ${DEFAULT-VALUE}).")
    private Charset charset = StandardCharsets.UTF_8;

    @Option(
            names = "--keep-empty-strings",
            description = "Store \"\" as the empty string even if the whole header is quoted.")
    private boolean keepsEmptyStrings;

    @Option(names = "--batch-rows", paramLabel = "N", description = "Rows per transaction (default: ${DEFAULT-VALUE}).")
    private int batchRowCount = 2_000;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "The most batches in flight (default: 8 per front server).")
    private int concurrency;

    @Mixin
    private PlainCsvOptions plainCsv;

    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (maxBadRowCount < 1 || batchRowCount < 1 || concurrency < 0) {
            throw new ParameterException(
                    command.commandLine(), "--max-errors, --batch-rows and --concurrency must be positive");
        }
        CsvLoader files = new CsvLoader(
                paths,
                new CsvOptions(
                        charset,
                        keepsEmptyStrings,
                        defaultCardinality,
                        replacesSingleValues,
                        roundsNumbers,
                        plainCsv.toColumnNames(command.commandLine())),
                batchRowCount,
                output::printProgress);
        BatchSender sender = BatchSender.discoverServers(endpoint.createClient(), output::printProgress);
        BulkLoader.Summary summary;
        try (ProgressBar progressBar = new ProgressBar(command.commandLine().getErr());
                BulkLoader loader =
                        new BulkLoader(sender, progressBar, concurrency, maxBadRowCount, replacesSingleValues)) {
            summary = files.loadFiles(loader);
        }
        output.printResult(summary, formatSummary(summary) + formatMultiValuedCounts(summary));
        return summary.badRows().isEmpty() ? 0 : 1;
    }

    /** A batch that was applied but not acknowledged counts nothing when it is sent again. */
    private static String formatMultiValuedCounts(BulkLoader.Summary summary) {
        if (summary.multiValuedPropertyCount() == 0) {
            return "";
        }
        return String.format(
                Locale.ROOT,
                "%nThe load made %s%,d %s multi-valued: %s.",
                summary.resendCount() > 0 ? "at least " : "",
                summary.multiValuedPropertyCount(),
                summary.multiValuedPropertyCount() == 1 ? "property" : "properties",
                TerminalText.escapeControlCharacters(
                        summary.multiValuedCountsByKey().toString()));
    }

    private static String formatSummary(BulkLoader.Summary summary) {
        String text = String.format(
                Locale.ROOT,
                "Loaded %,d vertex rows and %,d edge rows in %.1f s.",
                summary.vertexRowCount(),
                summary.edgeRowCount(),
                summary.seconds());
        if (summary.badRows().isEmpty()) {
            return text;
        }
        return text + (summary.stopped() ? " Stopped at --max-errors=" : " Bad rows skipped: ")
                + summary.badRows().size() + ". Correct them and run the same command again.";
    }
}
