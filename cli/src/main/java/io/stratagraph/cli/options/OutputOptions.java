package io.stratagraph.cli.options;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stratagraph.client.TerminalText;
import io.stratagraph.protocol.admin.Json;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option. Results go to standard output and progress to standard error. */
public final class OutputOptions {
    @Option(names = "--json", description = "Print the result as one JSON object.")
    private boolean json;

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    public boolean isJson() {
        return json;
    }

    /** Prints {@code result}, a record, map or tree, as JSON with snake-case names, or else prints {@code text}. */
    public void printResult(Object result, String text) {
        try {
            String output =
                    json ? Json.MAPPER.writeValueAsString(result) : TerminalText.escapeLines(text.stripTrailing());
            if (!output.isEmpty()) {
                command.commandLine().getOut().println(output);
            }
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Like {@link #printResult}, and adds the change feed's {@code cursor} at the job's snapshot unless it is null. */
    public void printSnapshotResult(Record result, String text, @Nullable String cursor) {
        if (cursor == null) {
            printResult(result, text);
        } else {
            printResult(
                    Json.MAPPER.<ObjectNode>valueToTree(result).put("cursor", cursor),
                    text + "\nThe change feed continues at cursor=" + cursor);
        }
    }

    public void printProgress(String line) {
        command.commandLine().getErr().println(TerminalText.escapeLines(line));
    }
}
