package io.stratagraph.client.archive;

import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupWriter;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.MemorySnapshot;
import io.stratagraph.client.snapshot.OutputDirectory;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import io.stratagraph.protocol.feed.FeedCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;

/** Writes a seeded graph as a backup, and later transactions as its segments. */
final class RandomBackup {
    private static final SchemaSpec SCHEMA = new SchemaSpec(List.of(), List.of());
    private static final int VERTEX_COUNT = 12;
    private static final int SEGMENT_COUNT = 3;

    private final Random random;
    private final boolean hasFeed;
    private final List<VertexRecord> vertices = new ArrayList<>();
    private final List<EdgeRecord> edges = new ArrayList<>();
    private long timestamp = 10;

    RandomBackup(long seed, boolean hasFeed) {
        this.random = new Random(seed);
        this.hasFeed = hasFeed;
        for (int index = 0; index < VERTEX_COUNT; index++) {
            ElementId id = addVertex().id();
            edges.add(new EdgeRecord(
                    new EdgeKey(id, "paid", ElementId.of(random.nextInt(VERTEX_COUNT)), ElementId.of(index), false),
                    Map.of("amount", random.nextLong())));
        }
    }

    /** Its random bytes do not compress, so a flipped bit in them leaves the deflate stream valid. */
    private VertexRecord addVertex() {
        List<PropertyValue> tokens =
                random.longs(100).mapToObj(PropertyValue::of).toList();
        vertices.add(new VertexRecord(ElementId.of(vertices.size()), "card", Map.of("token", tokens)));
        return vertices.getLast();
    }

    Set<Object> getElements() {
        Set<Object> elements = new HashSet<>(vertices);
        elements.addAll(edges);
        return elements;
    }

    private FeedCursor getCursor() {
        return new FeedCursor(1, new Version(timestamp, Long.MAX_VALUE));
    }

    void writeBackup(Location location) throws IOException, InterruptedException {
        OutputDirectory output = Objects.requireNonNull(OutputDirectory.tryClaimEmpty(location));
        PinnedSnapshot pins = new PinnedSnapshot(1, timestamp, Map.of(0, List.of(), 1, List.of(), 2, List.of()));
        BackupWriter.writeBackup(
                new MemorySnapshot(vertices, edges),
                new BackupMethods.Session(pins, SCHEMA, hasFeed ? getCursor() : null, timestamp),
                output);
        output.deleteState();
    }

    /** Does nothing without the feed. */
    void appendChanges(Location location) throws IOException {
        ChangeArchive archive = ChangeArchive.tryOpen(new BackupDirectory(location));
        for (int index = 0; archive != null && index < SEGMENT_COUNT; index++) {
            archive.createHead();
            archive.appendSegment(drawSegment(archive));
        }
    }

    Segment drawSegment(ChangeArchive archive) {
        FeedCursor start = getCursor();
        timestamp += 10;
        return new Segment(
                archive.getBackupDigest(),
                start,
                getCursor(),
                timestamp,
                new Segment.ObservedSchema(timestamp, 1, Json.toBytes(SCHEMA)),
                List.of(new Segment.Transaction(
                        new Version(timestamp, 1), timestamp, 1, List.of(new Mutation.CreateVertex(addVertex())))),
                List.of(),
                List.of());
    }

    /** Returns the elements that a restore of the latest state would send. */
    static Set<Object> readElements(Location location, Path workParent) throws IOException, InterruptedException {
        ArchivedState state = ArchivedState.buildState(
                new BackupDirectory(location), null, Files.createTempDirectory(workParent, "work"), _ -> {});
        Set<Object> elements = new HashSet<>();
        for (int partition = 0; partition < state.manifest().partitionCount(); partition++) {
            state.directory()
                    .forEachBlock(
                            ElementKind.VERTICES,
                            partition,
                            block -> elements.addAll(BackupMethods.VERTICES_CODEC.fromBytes(block)));
            state.directory()
                    .forEachBlock(
                            ElementKind.EDGES,
                            partition,
                            block -> elements.addAll(BackupMethods.EDGES_CODEC.fromBytes(block)));
        }
        return elements;
    }
}
