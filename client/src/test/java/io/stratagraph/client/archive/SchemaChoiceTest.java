package io.stratagraph.client.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.archive.Segment.ObservedSchema;
import io.stratagraph.model.Version;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.ArchiveHistory.SchemaChange;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SchemaChoiceTest {
    private static final long RESTORED_MILLIS = 100;

    private final SchemaChoice choice =
            new SchemaChoice(createSchema("kept", "old"), new RestorePoint.AtTime(RESTORED_MILLIS));

    @Test
    void ignoresASchemaThatFollowsTheFirstOmittedTransaction() throws IOException {
        addObservation(4, true, "kept", "old");
        choice.addTransaction(createTransaction(4));
        choice.addOmittedTransaction(createTransaction(4));
        addObservation(5, false, "kept", "new");

        assertCertain("kept", "old");
    }

    @Test
    void isUncertainIfTheSchemaChangedBetweenTheTransactionsAroundThePoint() throws IOException {
        addObservation(4, true, "kept", "old");
        choice.addTransaction(createTransaction(4));
        choice.addOmittedTransaction(createTransaction(5));
        addObservation(5, false, "kept", "new");

        assertThat(choice.chooseSchema())
                .isEqualTo(new SchemaChoice.Result(createSchema("kept", "old"), createSchema("kept", "new"), false));
    }

    @Test
    void takesALaterObservationOfTheVersionOfTheRestoredData() throws IOException {
        choice.addTransaction(createTransaction(5));
        addObservation(5, false, "kept", "new");

        assertCertain("kept", "new");
    }

    @Test
    void isUncertainIfThatVersionWasNeverObservedThoughTheSchemasAreEqual() throws IOException {
        choice.addTransaction(createTransaction(5));
        addObservation(6, false, "kept", "old");

        assertThat(choice.chooseSchema().isCertain()).isFalse();
    }

    @Test
    void distrustsAnObservationThatAFastClockHasDatedAfterThePoint() throws IOException {
        choice.addTransaction(createTransaction(4));
        choice.addObservation(new ObservedSchema(600_000, 4, Json.toBytes(createSchema("old"))), false);
        choice.addOmittedTransaction(createTransaction(5));
        addObservation(5, false, "new");

        assertThat(choice.chooseSchema().isCertain()).isFalse();
    }

    @Test
    void takesTheLastRecordedChangeThroughThePoint() throws IOException {
        addObservation(9, false, "other");
        choice.addHistory(List.of(
                createChange(1, false, "first"),
                createChange(RESTORED_MILLIS, true, "second"),
                createChange(RESTORED_MILLIS + 1, true, "third")));

        assertCertain("second");
    }

    @Test
    void isUncertainWithinAGapOfTheRecordedChanges() throws IOException {
        addObservation(9, false, "other");
        choice.addHistory(List.of(createChange(1, false, "first"), createChange(RESTORED_MILLIS + 1, false, "other")));

        assertThat(choice.chooseSchema().isCertain()).isFalse();
    }

    private void assertCertain(String... properties) throws IOException {
        assertThat(choice.chooseSchema())
                .isEqualTo(new SchemaChoice.Result(createSchema(properties), createSchema(properties), true));
    }

    private static SchemaChange createChange(long epochMillis, boolean followsPrevious, String property) {
        return new SchemaChange(epochMillis, epochMillis, Json.toBytes(createSchema(property)), followsPrevious);
    }

    private static Segment.Transaction createTransaction(long schemaVersion) {
        return new Segment.Transaction(Version.ZERO, 0, schemaVersion, List.of());
    }

    private void addObservation(long version, boolean isPast, String... properties) {
        choice.addObservation(new ObservedSchema(0, version, Json.toBytes(createSchema(properties))), isPast);
    }

    private static SchemaSpec createSchema(String... properties) {
        return new SchemaSpec(
                Stream.of(properties)
                        .map(property -> new SchemaSpec.Index("account", property, IndexType.LONG, false))
                        .toList(),
                List.of());
    }
}
