package io.stratagraph.client.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.backup.FeedStart;
import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.ArchiveHistory;
import io.stratagraph.protocol.backup.ArchivePage;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows a cluster without writes, whose backup has no data files. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangeArchiveTest {
    private static final SchemaSpec BACKUP_SCHEMA =
            new SchemaSpec(List.of(new SchemaSpec.Index("account", "risk", IndexType.LONG, false)), List.of());
    private static final SchemaSpec LATER_SCHEMA = new SchemaSpec(List.of(), List.of());
    private static final FeedCursor START = new FeedCursor(1, new Version(10, Long.MAX_VALUE));
    private static final FeedCursor END = new FeedCursor(1, new Version(20, Long.MAX_VALUE));
    private static final ArchivePage EMPTY_PAGE =
            new ArchivePage(new FeedMerger.Page(List.of(), END, END), 2_000, 1, Json.toBytes(LATER_SCHEMA));

    private final Path directory;
    private final BackupDirectory backup;

    ChangeArchiveTest(@TempDir Path directory) {
        this.directory = directory;
        this.backup = new BackupDirectory(new LocalLocation(directory));
    }

    @BeforeEach
    void writeBackup() throws IOException {
        Files.write(
                directory.resolve("SHA256SUMS"),
                List.of(
                        writeJsonFile(
                                "manifest.json",
                                new BackupManifest(BackupManifest.FORMAT_VERSION, 10, 0, 0, 0, BACKUP_SCHEMA)),
                        writeJsonFile("feed.json", new FeedStart(START.toString(), 1_000))));
    }

    @Test
    void resumesAtThePrintedCursorIfNoTransactionFollowsTheSnapshot(@TempDir Path workDirectory) throws Exception {
        createFollower(_ -> EMPTY_PAGE).followUntilCurrent();
        ArchivedState interrupted = ArchivedState.buildState(backup, null, workDirectory, _ -> {});

        ArchivedState resumed = ArchivedState.buildState(
                backup,
                new RestorePoint.AtCursor(
                        Objects.requireNonNull(interrupted.position()).cursor()),
                workDirectory,
                _ -> {});

        assertThat(resumed.digest()).isEqualTo(interrupted.digest());
        assertThat(resumed.manifest().schema())
                .isEqualTo(interrupted.manifest().schema())
                .isEqualTo(LATER_SCHEMA);
    }

    @Test
    void endsTheFollowerAfterAnErrorOfItsReader() throws IOException {
        Error error = new OutOfMemoryError("injected");
        ArchiveFollower follower = createFollower(cursor -> {
            if (cursor.equals(END)) {
                throw error;
            }
            return EMPTY_PAGE;
        });

        assertThatThrownBy(follower::followForever).hasCause(error);
    }

    @Test
    void refusesToContinueAnArchiveWhoseEndTheClusterHasLost() throws IOException {
        FeedCursor laterEnd = new FeedCursor(2, new Version(30, Long.MAX_VALUE));
        ArchiveFollower current = createFollower(_ -> EMPTY_PAGE);
        ArchiveFollower lagging = createFollower(cursor -> {
            if (cursor.equals(END)) {
                throw StratagraphException.invalidRequest("The cursor is invalid");
            }
            assertThatCode(current::followUntilCurrent).doesNotThrowAnyException();
            return new ArchivePage(
                    new FeedMerger.Page(List.of(), laterEnd, laterEnd), 3_000, 1, Json.toBytes(LATER_SCHEMA));
        });

        assertThatThrownBy(lagging::followUntilCurrent).hasMessageContaining("is invalid");
        assertThat(ChangeArchive.open(backup).findEnd().cursor()).isEqualTo(END);
    }

    private ArchiveFollower createFollower(Function<FeedCursor, ArchivePage> pageReader) throws IOException {
        return new ArchiveFollower(ChangeArchive.open(backup), pageReader, (_, _) -> ArchiveHistory.EMPTY, _ -> {});
    }

    /** Returns the file's line of {@code SHA256SUMS}. */
    private String writeJsonFile(String name, Object content) throws IOException {
        return Checksums.computeLine(new LocalLocation(Files.write(directory.resolve(name), Json.toBytes(content))));
    }
}
