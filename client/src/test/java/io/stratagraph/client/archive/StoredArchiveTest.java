package io.stratagraph.client.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Restores an archive that release 0.4.0 wrote; never write it again. The snapshot has the vertex a, and the first segment adds b and c.
 * In the second, the expiry rule and the indexes on email and score are dropped, d violates both indexes and is dropped, all three entries
 * return, and e is added.
 */
class StoredArchiveTest {
    private static final BackupDirectory BACKUP =
            new BackupDirectory(new LocalLocation(Path.of("src/test/resources/archive-0.4.0")));

    @ParameterizedTest
    @CsvSource({
        "2027-01-10T21:05:12.171Z, a b, name email score, true",
        "000000340ad6f001ba741bc00e60f2be00000002b5e364c3, a b c, name email score, true",
        "2027-01-10T21:05:22.184Z, a b c, name email score, false",
        "2027-01-10T21:05:26.147Z, a b c d, name, false",
        "2027-01-10T21:05:35.331Z, a b c e, name email score, true"
    })
    void restoresTheGraphAndNoSchemaEntryThatItMayContradict(
            String point, String expectedIds, String expectedIndexes, boolean isCertain, @TempDir Path workDirectory)
            throws Exception {
        List<String> output = new ArrayList<>();

        ArchivedState state = ArchivedState.buildState(BACKUP, RestorePoint.parse(point), workDirectory, output::add);

        assertThat(listVertexIds(state)).containsExactlyInAnyOrder(expectedIds.split(" ", -1));
        assertThat(state.manifest().schema().indexes())
                .extracting(index -> index.scope().properties().getFirst())
                .containsExactlyInAnyOrder(expectedIndexes.split(" ", -1));
        assertThat(state.manifest().schema().expiryRules()).hasSize(isCertain ? 1 : 0);
        assertThat(output)
                .filteredOn(line -> line.contains("does not record the schema"))
                .hasSize(isCertain ? 0 : 1)
                .allMatch(line -> line.contains("Apply your schema file") && line.contains("expiry account"));
    }

    private static List<String> listVertexIds(ArchivedState state) throws IOException {
        List<String> ids = new ArrayList<>();
        for (int partition = 0; partition < state.manifest().partitionCount(); partition++) {
            state.directory()
                    .forEachBlock(
                            ElementKind.VERTICES,
                            partition,
                            block -> BackupMethods.VERTICES_CODEC
                                    .fromBytes(block)
                                    .forEach(vertex -> ids.add(vertex.id().toString())));
        }
        return ids;
    }
}
