package io.stratagraph.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.cli.options.CredentialOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.AdminClient;
import io.stratagraph.model.CommandException;
import io.stratagraph.runtime.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that show and cancel running queries. */
@Command(name = "queries", description = "List and cancel the queries that are running.")
final class QueriesCommand {
    private record RunningQuery(
            String id, String endpoint, String user, long elapsedMillis, long memoryBytes, String query) {}

    /** Each front server knows only its own queries. */
    static final class FrontServers {
        @Option(
                names = {"--endpoint", "--endpoints"},
                split = ",",
                defaultValue = "127.0.0.1:8182",
                paramLabel = "HOST:PORT",
                description = "The front servers (default: ${DEFAULT-VALUE}).")
        private List<NodeAddress> endpoints = new ArrayList<>();

        @Mixin
        private CredentialOptions credentials = new CredentialOptions();

        List<AdminClient> createClients() {
            return endpoints.stream().distinct().map(credentials::createClient).toList();
        }
    }

    @Command(
            name = "list",
            description =
                    "Show the running queries, oldest first, without their values. Only an admin sees those of other users.")
    void listQueries(@Mixin FrontServers servers, @Mixin OutputOptions output) {
        List<RunningQuery> queries = servers.createClients().stream()
                .flatMap(client -> fetchQueries(client).stream())
                .sorted(Comparator.comparingLong(RunningQuery::elapsedMillis).reversed())
                .toList();
        String text = queries.stream()
                .map(query -> "%s  endpoint=%s user=%s elapsedMillis=%d memoryBytes=%d  %s"
                        .formatted(
                                query.id(),
                                query.endpoint(),
                                query.user(),
                                query.elapsedMillis(),
                                query.memoryBytes(),
                                query.query()))
                .collect(Collectors.joining("\n"));
        output.printResult(Map.of("queries", queries), queries.isEmpty() ? "No query is running." : text);
    }

    @Command(name = "cancel", description = "Cancel one query. A commit that has begun still finishes.")
    void cancelQuery(
            @Parameters(paramLabel = "ID", description = "An id from `queries list`.") UUID id,
            @Mixin FrontServers servers,
            @Mixin OutputOptions output) {
        servers.createClients().stream()
                .filter(client -> fetchQueries(client).stream()
                        .anyMatch(query -> query.id().equals(id.toString())))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        "No query with id=%s is running at endpoints=%s".formatted(id, servers.endpoints)))
                .cancelQuery(id);
        output.printResult(Map.of("cancelled", id), "Cancelled " + id + ".");
    }

    private static List<RunningQuery> fetchQueries(AdminClient client) {
        List<RunningQuery> queries = new ArrayList<>();
        for (JsonNode query : client.listQueries()) {
            queries.add(new RunningQuery(
                    query.path("queryId").asText(),
                    client.getEndpoint().toString(),
                    query.path("user").asText(),
                    query.at("/queryEvalStats/elapsed").asLong(),
                    query.at("/queryEvalStats/memoryBytes").asLong(),
                    query.path("queryString").asText()));
        }
        return queries;
    }
}
