package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.audit.GraphAuditMethods;
import io.stratagraph.protocol.audit.GraphAuditMethods.Claim;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.VertexRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Serves the reads of {@link GraphAuditMethods} from a {@link GraphSnapshot}. */
final class AuditReader {
    private static final int MAX_PAGE_ENTRIES = 8192;

    private record VertexLabel(ElementId vertex, String label) {}

    private final GraphSnapshot snapshot;
    private final GraphScanner scanner;
    private final KeyLayout layout;
    private final NameDictionary names;
    private final EdgeFormat format;
    private final LabelAuditReader labels;

    AuditReader(
            GraphSnapshot snapshot, KeyValueReader disk, GraphScanner scanner, KeyLayout layout, NameDictionary names) {
        this.labels = new LabelAuditReader(disk, layout, names);
        this.snapshot = snapshot;
        this.scanner = scanner;
        this.layout = layout;
        this.names = names;
        this.format = new EdgeFormat(layout, names);
    }

    Records readRecords(GraphAuditMethods.Read read, byte @Nullable [] cursor) {
        return switch (read) {
            case GraphAuditMethods.ScanVertices scan -> {
                ReadResult.VertexScan page =
                        scanner.scanVertices(new ReadOperation.VertexScan(scan.query(), MAX_PAGE_ENTRIES, cursor));
                yield Records.ofVertices(page.vertices(), page.cursor());
            }
            case GraphAuditMethods.ScanHalves scan -> scanHalves(scan, cursor);
            case GraphAuditMethods.ScanFingerprints scan -> scanFingerprints(scan.half(), cursor);
            case GraphAuditMethods.ScanSuppliedIds _ -> scanSuppliedIds(cursor);
            case GraphAuditMethods.ScanClaims _ -> scanClaims(cursor);
            case GraphAuditMethods.ScanLabelBalances _ -> labels.readPage(cursor);
            case GraphAuditMethods.GetVertices lookup -> getVertices(lookup);
            case GraphAuditMethods.GetHalves lookup -> getHalves(lookup);
            case GraphAuditMethods.GetClaims lookup -> {
                List<Claim> claims = new ArrayList<>();
                lookup.keys()
                        .forEach(key -> addPermanentClaim(key, snapshot.getValue(layout.getClaimKey(key)), claims));
                yield Records.ofClaims(claims, null);
            }
            case GraphAuditMethods.FindUnmatchedEdges(Direction half, List<EdgeRecord> edges) ->
                Records.ofEdges(
                        edges.stream()
                                .filter(edge -> !containsHalf(half, edge)
                                        || getRow(edge.key().getVertex(half)) == null)
                                .toList(),
                        null);
        };
    }

    private Records scanFingerprints(Direction half, byte @Nullable [] cursor) {
        LongStream.Builder fingerprints = LongStream.builder();
        byte[] nextCursor = visitFingerprints(half, cursor, (_, fingerprint) -> fingerprints.add(fingerprint));
        return Records.ofFingerprints(fingerprints.build().toArray(), nextCursor);
    }

    private Records scanHalves(GraphAuditMethods.ScanHalves scan, byte @Nullable [] cursor) {
        BitSet buckets = BitSet.valueOf(scan.buckets());
        List<EdgeRecord> edges = new ArrayList<>();
        byte[] nextCursor = visitFingerprints(scan.half(), cursor, (edge, fingerprint) -> {
            if (buckets.get(GraphAuditMethods.getBucket(fingerprint))) {
                edges.add(edge);
            }
        });
        return Records.ofEdges(edges, nextCursor);
    }

    /** Visits one page of halves, and returns the cursor of the next. */
    private byte @Nullable [] visitFingerprints(
            Direction half, byte @Nullable [] cursor, ObjLongConsumer<EdgeRecord> visitor) {
        Map<ElementId, Boolean> vertexExistence = new HashMap<>();
        ByteWriter writer = new ByteWriter();
        return scanner.scanPage(KeySpace.of(half), cursor, MAX_PAGE_ENTRIES, (key, value) -> {
                    EdgeRecord edge = format.decode(key, value);
                    long hash = hashEdge(edge, writer);
                    boolean hasVertex =
                            vertexExistence.computeIfAbsent(edge.key().getVertex(half), id -> getRow(id) != null);
                    visitor.accept(edge, Slots.hash(hasVertex ? hash : hash + 1 + half.ordinal()));
                })
                .cursor();
    }

    /** Does not depend on the order of the properties, which differs between edge orders. */
    private static long hashEdge(EdgeRecord edge, ByteWriter writer) {
        EdgeKey.CODEC.encode(writer, edge.key());
        long hash = hashAndClear(writer);
        for (Map.Entry<String, Object> property : edge.properties().entrySet()) {
            writer.writeString(property.getKey());
            ValueCodec.INSTANCE.encode(writer, property.getValue());
            hash += hashAndClear(writer);
        }
        return hash;
    }

    private static long hashAndClear(ByteWriter writer) {
        byte[] bytes = writer.toByteArray();
        writer.truncate(0);
        return Slots.hash(bytes, 0, bytes.length);
    }

    private Records scanSuppliedIds(byte @Nullable [] cursor) {
        List<EdgeRecord> edges = new ArrayList<>();
        GraphScanner.Page page = scanner.scanPage(KeySpace.OUT_EDGE, cursor, MAX_PAGE_ENTRIES, (key, value) -> {
            EdgeKey edge = format.decode(key, value).key();
            if (edge.supplied()) {
                edges.add(new EdgeRecord(edge, Map.of()));
            }
        });
        return Records.ofEdges(edges, page.cursor());
    }

    private Records scanClaims(byte @Nullable [] cursor) {
        List<Claim> claims = new ArrayList<>();
        GraphScanner.Page page = scanner.scanPage(
                KeySpace.CLAIM,
                cursor,
                MAX_PAGE_ENTRIES,
                (key, value) -> addPermanentClaim(ClaimKey.CODEC.decode(layout.readOwner(key)), value, claims));
        return Records.ofClaims(claims, page.cursor());
    }

    /** {@code stored} has the format of {@link ClaimTable}. */
    private static void addPermanentClaim(ClaimKey key, byte @Nullable [] stored, List<Claim> claims) {
        if (stored == null) {
            return;
        }
        ByteReader reader = new ByteReader(stored);
        long expiryTimestamp = reader.readVarLong();
        if (expiryTimestamp == 0) {
            claims.add(new Claim(key, reader.readRaw(reader.getRemaining())));
        }
    }

    private Records getVertices(GraphAuditMethods.GetVertices lookup) {
        List<VertexRecord> vertices = new ArrayList<>();
        for (ElementId id : lookup.ids()) {
            byte[] row = getRow(id);
            if (row != null) {
                vertices.add(VertexRow.decode(id, Slice.of(row), names, lookup.propertyKeys()));
            }
        }
        return Records.ofVertices(vertices, null);
    }

    private byte @Nullable [] getRow(ElementId id) {
        return snapshot.getValue(layout.getUnitKey(KeySpace.VERTEX, id));
    }

    /** The half is sorted by one of its own properties, or not at all. */
    private boolean containsHalf(Direction half, EdgeRecord edge) {
        Set<String> propertyKeys = edge.properties().keySet();
        return names.mayBeStored(edge.key().label())
                && propertyKeys.stream().allMatch(names::mayBeStored)
                && EdgeFormat.listOrderProperties(edge).stream().anyMatch(key -> containsHalf(half, edge, key));
    }

    private boolean containsHalf(Direction half, EdgeRecord edge, @Nullable String orderProperty) {
        byte[] key = format.encodeKey(half, edge, orderProperty);
        byte[] value = snapshot.getValue(key);
        return value != null
                && (Arrays.equals(
                                value, format.encode(half, edge, orderProperty).value())
                        || GraphAuditMethods.haveSameProperties(edge, format.decode(key, value)));
    }

    private Records getHalves(GraphAuditMethods.GetHalves lookup) {
        Direction half = lookup.half();
        Set<EdgeKey> requestedKeys = new HashSet<>(lookup.keys());
        Map<VertexLabel, Set<ElementId>> neighborsByVertexLabel = new LinkedHashMap<>();
        for (EdgeKey key : lookup.keys()) {
            neighborsByVertexLabel
                    .computeIfAbsent(new VertexLabel(key.getVertex(half), key.label()), _ -> new LinkedHashSet<>())
                    .add(key.getVertex(half.getOpposite()));
        }
        List<EdgeRecord> edges = new ArrayList<>();
        neighborsByVertexLabel.forEach((vertexLabel, neighbors) ->
                visitHalves(half, vertexLabel, neighbors, (key, value) -> {
                    EdgeRecord edge = format.decode(key, value);
                    if (requestedKeys.contains(edge.key())) {
                        edges.add(lookup.includesProperties() ? edge : new EdgeRecord(edge.key(), Map.of()));
                    }
                }));
        return Records.ofEdges(edges, null);
    }

    /** Visits at least the halves of {@code vertexLabel} that lead to {@code neighbors}, each once. */
    private void visitHalves(
            Direction half, VertexLabel vertexLabel, Set<ElementId> neighbors, BiConsumer<byte[], byte[]> visitor) {
        for (byte[] listPrefix : findListPrefixes(half, vertexLabel)) {
            boolean isSorted = format.getOrderProperty(listPrefix) != null;
            if (isSorted && half == Direction.IN) {
                visitPrefix(listPrefix, visitor);
                continue;
            }
            for (ElementId neighbor : neighbors) {
                byte[] encoded = ElementId.CODEC.toBytes(neighbor);
                if (isSorted) {
                    visitPrefix(
                            format.getLookupPrefix(listPrefix, encoded),
                            (lookupKey, _) -> visitPrefix(format.resolveLookupKey(lookupKey, encoded.length), visitor));
                } else {
                    visitPrefix(KeyLayout.concatenate(listPrefix, encoded), visitor);
                }
            }
        }
    }

    private List<byte[]> findListPrefixes(Direction half, VertexLabel vertexLabel) {
        byte[] unitKey = layout.getUnitKey(KeySpace.of(half), vertexLabel.vertex());
        KeyRange range = KeyRange.ofPrefix(KeyLayout.concatenate(unitKey, names.encode(vertexLabel.label())));
        List<byte[]> prefixes = new ArrayList<>();
        while (true) {
            try (EntryCursor entries = snapshot.openCursor(range)) {
                if (!entries.next()) {
                    return prefixes;
                }
                byte[] key = entries.getKey();
                prefixes.add(Arrays.copyOf(key, EdgeFormat.getListEnd(key, unitKey.length)));
            }
            range = new KeyRange(KeyPrefixes.getPrefixEnd(prefixes.getLast()), range.toKey());
        }
    }

    private void visitPrefix(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
        try (EntryCursor entries = snapshot.openCursor(KeyRange.ofPrefix(prefix))) {
            while (entries.next()) {
                visitor.accept(entries.getKey(), entries.getValue());
            }
        }
    }
}
