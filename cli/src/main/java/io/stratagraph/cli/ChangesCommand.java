package io.stratagraph.cli;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.FeedConnection;
import io.stratagraph.cli.options.JobOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.feed.ChangesResponse;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code changes} commands. */
@Command(name = "changes", description = "Read the change feed.", subcommands = ChangesCommand.Tail.class)
final class ChangesCommand {
    @Command(
            name = "tail",
            description = "Print one JSON line per transaction, in commit order, from the present by default.")
    @SuppressWarnings("NullAway.Init")
    static final class Tail implements Callable<Integer> {
        private static final int PAGE_LIMIT = 20_000;
        private static final int WAIT_SECONDS = 1;
        private static final int LABEL_SEARCH_MILLIS = 2_000;

        @Option(
                names = "--from",
                paramLabel = "CURSOR",
                description = "Start after this cursor, or with `earliest` at the oldest change.")
        private @Nullable String cursor;

        @Option(
                names = "--since",
                paramLabel = "TIME",
                description = "Start at this commit time, in ISO 8601 with an offset.")
        private @Nullable String since;

        @Option(
                names = "--labels",
                paramLabel = "A,B",
                description = "Print only the changes of elements with these labels.")
        private @Nullable String labels;

        @Option(names = "--until-current", description = "Exit after all that was acknowledged before the start.")
        private boolean stopsAtCurrent;

        @Mixin
        private EndpointOptions endpoint;

        @Mixin
        private OutputOptions output;

        @Spec
        private CommandSpec command;

        @Override
        public Integer call() {
            if (cursor != null && since != null) {
                throw new ParameterException(command.commandLine(), "--from and --since exclude each other");
            }
            List<String> selectedLabels = JobOptions.parseLabels(
                    command.commandLine(), "--labels", Stream.ofNullable(labels).toList());
            FeedConnection servers = new FeedConnection(endpoint, output, stopsAtCurrent);
            PrintWriter out = command.commandLine().getOut();
            boolean startsAtPresent = cursor == null && since == null;
            ChangesResponse page = fetchPage(servers, 0);
            FeedCursor end = page.current();
            selectedLabels.forEach(label -> reportUnknownLabel(servers, label));
            if (startsAtPresent && !stopsAtCurrent) {
                output.printProgress("Following the changes from the present");
            }
            while (true) {
                byte[] lines = page.lines();
                cursor = page.cursor().toString();
                since = lines.length > 0 ? null : since;
                boolean isLast = stopsAtCurrent && page.cursor().version().compareTo(end.version()) >= 0;
                // The output of one page overlaps the request for the next.
                CompletableFuture<Void> printed = CompletableFuture.runAsync(() -> printLines(out, lines));
                try {
                    page = isLast ? page : fetchPage(servers, stopsAtCurrent ? 0 : WAIT_SECONDS);
                } finally {
                    printed.join();
                }
                if (out.checkError()) {
                    return 1;
                }
                if (isLast) {
                    output.printProgress("Current at cursor=" + cursor);
                    return 0;
                }
            }
        }

        /** The label's first element may be yet to come, or its last one removed, so this is no error. */
        private void reportUnknownLabel(FeedConnection servers, String label) {
            String literal = "'" + label.replace("\\", "\\\\").replace("'", "\\'") + "'";
            try {
                if (Stream.of("V", "E")
                        .map(source -> "g.with('evaluationTimeout', %d).%s().hasLabel(%s).limit(1).label()"
                                .formatted(LABEL_SEARCH_MILLIS, source, literal))
                        .allMatch(script -> servers.runQuery(script).isEmpty())) {
                    output.printProgress("No vertex or edge has label=%s now; is it mistyped?".formatted(label));
                }
            } catch (StratagraphException e) {
                output.printProgress(
                        "Could not confirm that a vertex or an edge has label=%s: %s".formatted(label, e.getDetail()));
            }
        }

        private static void printLines(PrintWriter out, byte[] lines) {
            out.write(new String(lines, StandardCharsets.US_ASCII));
            out.flush();
        }

        private ChangesResponse fetchPage(FeedConnection servers, int waitSeconds) {
            String query = "limit=" + PAGE_LIMIT + "&wait=" + waitSeconds + formatParameter("cursor", cursor)
                    + formatParameter("since", since) + formatParameter("labels", labels);
            return ChangesResponse.BODY_CODEC.fromBytes(servers.callServer(ChangesResponse.OPERATION, query));
        }

        private static String formatParameter(String name, @Nullable String value) {
            return value == null ? "" : "&" + name + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8);
        }
    }
}
