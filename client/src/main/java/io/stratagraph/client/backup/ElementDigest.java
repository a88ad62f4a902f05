package io.stratagraph.client.backup;

import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.client.snapshot.SnapshotSource;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.protocol.backup.BackupMethods.Page;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** Summarizes vertices or edges, regardless of their order and partitions. {@code hashSum} adds up 64 bits of each one's SHA-256. */
public record ElementDigest(long count, long hashSum) {
    static final ElementDigest EMPTY = new ElementDigest(0, 0);

    public static ElementDigest digestSnapshot(SnapshotSource snapshot, ElementKind kind)
            throws IOException, InterruptedException {
        boolean isVertices = kind == ElementKind.VERTICES;
        BackupMethods.Selection selection =
                isVertices ? new BackupMethods.Vertices(List.of(), null) : new BackupMethods.Edges(List.of());
        return snapshot
                .scanPartitions(isVertices ? "Comparing vertices" : "Comparing edges", (_, reader) -> {
                    ElementDigest digest = EMPTY;
                    for (Page page : reader.readPages(selection)) {
                        digest = digest.addDigest(digestBlock(kind, page.records()));
                    }
                    return digest;
                })
                .stream()
                .reduce(EMPTY, ElementDigest::addDigest);
    }

    public static ElementDigest digestBackup(BackupDirectory directory, BackupManifest manifest, ElementKind kind)
            throws IOException {
        AtomicReference<ElementDigest> digest = new AtomicReference<>(EMPTY);
        directory.forEachBlockOfKind(
                kind,
                manifest.partitionCount(),
                block -> digest.accumulateAndGet(digestBlock(kind, block), ElementDigest::addDigest));
        return Objects.requireNonNull(digest.get());
    }

    /** The order of an element's property keys can depend on the cluster that has stored it. */
    private static ElementDigest digestBlock(ElementKind kind, byte[] block) {
        MessageDigest sha256 = Checksums.createSha256();
        Stream<byte[]> encodings = kind == ElementKind.VERTICES
                ? BackupMethods.VERTICES_CODEC.fromBytes(block).stream()
                        .map(vertex ->
                                new VertexRecord(vertex.id(), vertex.label(), new TreeMap<>(vertex.properties())))
                        .map(VertexRecord.CODEC::toBytes)
                : BackupMethods.EDGES_CODEC.fromBytes(block).stream()
                        .map(edge -> new EdgeRecord(edge.key(), new TreeMap<>(edge.properties())))
                        .map(EdgeRecord.CODEC::toBytes);
        return encodings
                .map(bytes -> new ElementDigest(
                        1, ByteBuffer.wrap(sha256.digest(bytes)).getLong()))
                .reduce(EMPTY, ElementDigest::addDigest);
    }

    private ElementDigest addDigest(ElementDigest other) {
        return new ElementDigest(count + other.count, hashSum + other.hashSum);
    }
}
