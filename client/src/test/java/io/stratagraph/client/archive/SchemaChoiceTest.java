package io.stratagraph.client.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.archive.Segment.ObservedSchema;
import io.stratagraph.model.Version;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SchemaChoiceTest {
    private final SchemaChoice choice = new SchemaChoice(createSchema("kept", "old"));
    private final List<String> notices = new ArrayList<>();

    @Test
    void ignoresASchemaThatFollowsTheRestoredData() throws IOException {
        addObservation(4, true, "kept", "old");
        addTransaction(4);
        addObservation(5, false, "kept", "new");

        assertThat(choice.chooseSchema(notices::add)).isEqualTo(createSchema("kept", "old"));
        assertThat(notices).isEmpty();
    }

    @Test
    void takesALaterObservationOfTheVersionOfTheRestoredData() throws IOException {
        addTransaction(5);
        addObservation(5, false, "kept", "new");

        assertThat(choice.chooseSchema(notices::add)).isEqualTo(createSchema("kept", "new"));
    }

    @Test
    void keepsTheCommonEntriesIfThatVersionWasNeverObserved() throws IOException {
        addTransaction(5);
        addObservation(6, false, "kept", "new");

        assertThat(choice.chooseSchema(notices::add)).isEqualTo(createSchema("kept"));
        assertThat(notices).singleElement().asString().contains("Apply your schema file");
    }

    private void addTransaction(long schemaVersion) {
        choice.addTransaction(new Segment.Transaction(Version.ZERO, 0, schemaVersion, List.of()));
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
