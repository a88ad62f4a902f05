package io.stratagraph.cli.backup;

import io.stratagraph.client.archive.ArchivedState;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.SchemaChange;
import java.io.IOException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a restore does with expiry rules that would remove restored elements. Such a rule may be the mistake that it is to undo. */
final class ExpiryConsent {
    enum Choice {
        APPLY,
        OMIT
    }

    @Option(
            names = "--expiry",
            paramLabel = "apply|omit",
            description =
                    "Apply the backup's expiry rules although they remove restored elements, or omit all of them. Required if a rule would remove any.")
    private @Nullable Choice choice;

    /** Returns the schema to restore, or throws if the operator has yet to choose. */
    SchemaSpec selectSchema(ArchivedState state, Consumer<String> noticeListener) throws IOException {
        SchemaSpec schema = state.manifest().schema();
        if (choice == Choice.OMIT) {
            schema.expiryRules()
                    .forEach(rule -> noticeListener.accept("Omitting " + SchemaChange.describeExpiryRule(rule)));
            return new SchemaSpec(schema.indexes(), schema.edgeOrders());
        }
        Map<ExpiryRule, Long> counts =
                choice == null ? state.countExpiredElements(System.currentTimeMillis()) : Map.of();
        if (!counts.isEmpty()) {
            throw new CommandException(
                    "Nothing was restored, because the backup's expiry rules would remove restored elements at once:%s\nAdd --expiry apply to accept that, or --expiry omit to restore without the rules"
                            .formatted(counts.entrySet().stream()
                                    .map(count -> "\n  %s: elementCount=%d"
                                            .formatted(
                                                    SchemaChange.describeExpiryRule(count.getKey()), count.getValue()))
                                    .collect(Collectors.joining())));
        }
        schema.expiryRules()
                .forEach(rule -> noticeListener.accept("Restoring " + SchemaChange.describeExpiryRule(rule)));
        return schema;
    }
}
