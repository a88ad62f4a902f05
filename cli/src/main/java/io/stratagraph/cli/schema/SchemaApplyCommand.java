package io.stratagraph.cli.schema;

import io.stratagraph.cli.options.EndpointOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.schema.SchemaClient;
import io.stratagraph.client.schema.SchemaFile;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.SchemaChange;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description =
                "Make the schema match FILE while the cluster serves, and return when the new indexes and edge orders are ready."
                        + " A FILE that lacks existing entries needs --allow-drop or --keep-existing. Run it again to"
                        + " continue after an interruption.")
@SuppressWarnings("NullAway.Init")
final class SchemaApplyCommand implements Runnable {
    @Parameters(paramLabel = "FILE", description = "The schema in YAML; `schema show` prints the current one.")
    private Path file;

    @Option(names = "--keep-existing", description = "Do not drop what FILE lacks.")
    private boolean keepExisting;

    @Option(
            names = "--allow-drop",
            description =
                    "Allow dropping indexes, edge orders, expiry rules and the uniqueness of an index, shortening an"
                            + " expiry rule or changing its property, and adding one that removes stored elements.")
    private boolean allowDrop;

    @Option(names = "--dry-run", description = "Print the change without making it.")
    private boolean dryRun;

    @Mixin
    private EndpointOptions endpoint;

    @Mixin
    private OutputOptions output;

    @Override
    public void run() {
        SchemaSpec spec = SchemaFile.read(file);
        SchemaChange change = new SchemaClient(endpoint.createClient().withLazyBinding())
                .apply(spec, new ApplyOptions(keepExisting, allowDrop, dryRun), output::printProgress);
        StringBuilder text = new StringBuilder();
        change.dropped()
                .forEach(entry -> text.append(dryRun ? "Would drop " : "Dropped ")
                        .append(entry)
                        .append('\n'));
        change.added()
                .forEach(entry -> text.append(dryRun ? "Would add " : "Added ")
                        .append(entry)
                        .append('\n'));
        output.printResult(change, text + describeOutcome(change));
    }

    private String describeOutcome(SchemaChange change) {
        if (!dryRun) {
            return "All indexes are ready.";
        }
        return "Dry run: nothing was changed."
                + (change.needsAllowDrop() && !allowDrop ? " This change needs --allow-drop." : "");
    }
}
