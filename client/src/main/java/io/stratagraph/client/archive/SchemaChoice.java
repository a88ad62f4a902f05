package io.stratagraph.client.archive;

import io.stratagraph.client.archive.Segment.ObservedSchema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.Json;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the schema of a restore among those that the follower observed. One that came after the restored state must not be chosen,
 * since its expiry rule may be the mistake to undo; nor one older than the restored data, which may violate its indexes.
 */
final class SchemaChoice {
    private final SchemaSpec backupSchema;
    private @Nullable ObservedSchema earlier;
    private @Nullable ObservedSchema later;

    /** The highest version under which a restored transaction committed, or -1 without one. */
    private long dataVersion = -1;

    SchemaChoice(SchemaSpec backupSchema) {
        this.backupSchema = backupSchema;
    }

    void addTransaction(Segment.Transaction transaction) {
        dataVersion = Math.max(dataVersion, transaction.schemaVersion());
    }

    /** Adds the schema of a segment after its restored transactions. {@code isPast} says that it was observed before the restored state. */
    void addObservation(ObservedSchema schema, boolean isPast) {
        if (isPast || schema.version() == dataVersion) {
            earlier = schema;
        } else {
            later = schema;
        }
    }

    SchemaSpec chooseSchema(Consumer<String> noticeListener) throws IOException {
        SchemaSpec before = earlier == null ? backupSchema : decodeSchema(earlier);
        if (later == null || dataVersion <= (earlier == null ? -1 : earlier.version())) {
            return before;
        }
        SchemaSpec after = decodeSchema(later);
        if (!after.equals(before)) {
            noticeListener.accept(
                    "The schema changed around the restored time while no follower observed it, so only the entries that it had before and after are restored. Apply your schema file afterwards.");
        }
        return new SchemaSpec(
                retainCommon(before.indexes(), after.indexes()),
                retainCommon(before.edgeOrders(), after.edgeOrders()),
                retainCommon(before.expiryRules(), after.expiryRules()));
    }

    private static SchemaSpec decodeSchema(ObservedSchema schema) throws IOException {
        return Json.MAPPER.readValue(schema.json(), SchemaSpec.class);
    }

    private static <T> List<T> retainCommon(List<T> first, List<T> second) {
        return first.stream().filter(second::contains).toList();
    }
}
