package io.stratagraph.cli.options;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.stratagraph.client.TerminalText;
import io.stratagraph.protocol.admin.Json;
import java.io.UncheckedIOException;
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

    public void printProgress(String line) {
        command.commandLine().getErr().println(TerminalText.escapeLines(line));
    }
}
