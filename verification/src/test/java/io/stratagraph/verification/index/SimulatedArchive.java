package io.stratagraph.verification.index;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.client.archive.ArchiveFollower;
import io.stratagraph.client.archive.ArchivedState;
import io.stratagraph.client.archive.ChangeArchive;
import io.stratagraph.client.archive.RestorePoint;
import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.client.backup.FeedStart;
import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.front.admin.BackupOperations;
import io.stratagraph.front.feed.ChangeReader;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.ArchiveHistory;
import io.stratagraph.protocol.backup.ArchivePage;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.feed.ChangesResponse;
import io.stratagraph.runtime.work.RequestContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The backup of an empty graph and its changes, which the commands' own classes read from simulated front servers. */
final class SimulatedArchive {
    /** One transaction of the change feed. */
    record Line(String transactionId, Instant time) {}

    private final Path directory;
    private final BackupDirectory backup;

    SimulatedArchive(Path directory) {
        this.directory = directory;
        this.backup = new BackupDirectory(new LocalLocation(directory.resolve("backup")));
    }

    void createBackup(Front front) throws IOException {
        createBackup(front, Duration.ZERO);
    }

    /** Dates the snapshot as release 0.4.0 did on a front server with {@code clockError}. */
    void createBackup(Front front, Duration clockError) throws IOException {
        BackupMethods.Session session = front.beginBackup();
        Files.write(
                Files.createDirectory(directory.resolve("backup")).resolve("SHA256SUMS"),
                List.of(
                        writeJsonFile(
                                "manifest.json",
                                new BackupManifest(
                                        1,
                                        session.snapshot().timestamp(),
                                        0,
                                        0,
                                        0,
                                        session.schema().withFeed(null))),
                        writeJsonFile(
                                "feed.json",
                                new FeedStart(
                                        Objects.requireNonNull(session.cursor()).toString(),
                                        session.epochMillis() + clockError.toMillis()))));
    }

    /** Returns the file's line of {@code SHA256SUMS}. */
    private String writeJsonFile(String name, Object content) throws IOException {
        return Checksums.computeLine(
                new LocalLocation(Files.write(directory.resolve("backup").resolve(name), Json.toBytes(content))));
    }

    void followUntilCurrent(Front front) throws IOException, InterruptedException {
        new ArchiveFollower(
                        ChangeArchive.open(backup),
                        cursor -> ArchivePage.BODY_CODEC.fromBytes(
                                callOperation(front, ArchivePage.OPERATION, cursor.toString())),
                        (start, end) -> ArchiveHistory.BODY_CODEC.fromBytes(
                                callOperation(front, ArchiveHistory.OPERATION, start + " " + end)),
                        _ -> {})
                .followUntilCurrent();
    }

    ChangeArchive.Position findEnd() throws IOException {
        return ChangeArchive.open(backup).findEnd();
    }

    /** Adds the notices about the schema to {@code notices}. */
    ArchivedState buildState(RestorePoint point, List<String> notices) throws IOException, InterruptedException {
        return ArchivedState.buildState(backup, point, Files.createTempDirectory(directory, "work"), line -> {
            if (line.contains("schema")) {
                notices.add(line);
            }
        });
    }

    /** Returns the value of {@link Front#KEY} by vertex id. */
    static Map<Long, Object> readValues(ArchivedState state) throws IOException {
        Map<Long, Object> values = new HashMap<>();
        for (int partition = 0; partition < state.manifest().partitionCount(); partition++) {
            state.directory().forEachBlock(ElementKind.VERTICES, partition, block -> {
                for (VertexRecord vertex : BackupMethods.VERTICES_CODEC.fromBytes(block)) {
                    values.put(
                            vertex.id().getLong(),
                            vertex.getValues(Front.KEY).getFirst().value());
                }
            });
        }
        return values;
    }

    /** Returns the lines of {@code GET /changes} from the start that {@code query} names through the present. */
    List<Line> readLines(Front front, String query) throws IOException {
        List<Line> lines = new ArrayList<>();
        ChangesResponse response;
        String nextQuery = query;
        do {
            response = ChangesResponse.BODY_CODEC.fromBytes(callOperation(front, ChangesResponse.OPERATION, nextQuery));
            for (String text :
                    new String(response.lines(), StandardCharsets.UTF_8).lines().toList()) {
                JsonNode line = Json.MAPPER.readTree(text);
                lines.add(new Line(
                        line.get("transaction").asText(),
                        Instant.parse(line.get("commit_time").asText())));
            }
            nextQuery = "cursor=" + response.cursor();
        } while (response.cursor().version().compareTo(response.current().version()) < 0);
        return lines;
    }

    private static byte[] callOperation(Front front, String name, String body) {
        AdminOperation operation = Stream.concat(
                        BackupOperations.create(front.runtime, front.view).stream(),
                        Stream.of(ChangeReader.createOperation(front.getLoop(), front.view)))
                .filter(candidate -> candidate.name().equals(name))
                .findAny()
                .orElseThrow();
        return front.run(() -> {
            RequestContext context = front.transactions.createContext(
                    front.getLoop().getNanos() + Duration.ofSeconds(10).toNanos());
            return operation
                    .handler()
                    .apply(body.getBytes(StandardCharsets.UTF_8), context)
                    .whenComplete((_, _) -> context.close());
        });
    }
}
