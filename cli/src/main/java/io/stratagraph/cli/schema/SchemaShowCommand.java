package io.stratagraph.cli.schema;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.protocol.admin.SchemaReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "show", description = "Print the schema as a file for `schema apply`.")
@SuppressWarnings("NullAway.Init")
final class SchemaShowCommand implements Runnable {
    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Override
    public void run() {
        SchemaReport schema = new SchemaClient(endpoint.createClient()).show();
        output.printResult(schema, SchemaFile.format(schema));
    }
}
