package io.stratagraph.cli.schema;

import io.stratagraph.cli.EndpointOptions;
import io.stratagraph.cli.OutputOptions;
import io.stratagraph.front.admin.schema.SchemaChange;
import io.stratagraph.model.schema.SchemaSpec;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description =
                "Make the schema match FILE while the cluster serves, and return when the new indexes and edge orders are ready."
                        + " Indexes and edge orders that FILE lacks are dropped. Run it again to continue after an"
                        + " interruption.")
@SuppressWarnings("NullAway.Init")
final class SchemaApplyCommand implements Runnable {
    @Parameters(paramLabel = "FILE", description = "The schema in YAML; `schema show` prints the current one.")
    private Path file;

    @Option(names = "--keep-existing", description = "Do not drop what FILE lacks.")
    private boolean keepExisting;

    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Override
    public void run() {
        SchemaSpec spec = SchemaFile.read(file);
        SchemaChange change =
                new SchemaClient(endpoint.createClient()).apply(spec, keepExisting, output::printProgress);
        StringBuilder text = new StringBuilder();
        change.dropped().forEach(entry -> text.append("Dropped ").append(entry).append('\n'));
        change.added().forEach(entry -> text.append("Added ").append(entry).append('\n'));
        output.printResult(change, text + "All indexes are ready.");
    }
}
