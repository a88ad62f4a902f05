package io.stratagraph.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "query", description = "Run one Gremlin query and print one result per line.")
final class QueryCommand implements Runnable {
    @Parameters(paramLabel = "GREMLIN", description = "A gremlin-lang script, such as 'g.V().limit(5)'.")
    private String script = "";

    @Mixin
    private EndpointOptions endpoint = new EndpointOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public void run() {
        JsonNode results = endpoint.createClient().runQuery(script);
        output.printResult(
                Map.of("results", results),
                results.valueStream().map(QueryCommand::formatResult).collect(Collectors.joining("\n")));
    }

    /** A string with control characters is printed as JSON, so that it stays one line. */
    private static String formatResult(JsonNode result) {
        return result.isTextual() && result.asText().chars().noneMatch(Character::isISOControl)
                ? result.asText()
                : result.toString();
    }
}
