package io.stratagraph.storage.graph;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.ExpiryPredicates;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.protocol.expiry.ExpiryMethods.ExpiryScan;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of expired vertices or edges. No key orders them by time, which would add a write to every payment; see
 * journal/decisions/expiry.md. A cursor is a key without its prefix and space.
 */
record ExpiryScanner(KeyLayout layout, NameDictionary names, ExpiryScan scan) {
    /** A few milliseconds of work. */
    private static final int MAX_PAGE_ENTRIES = 4096;

    /** The expired elements in {@code range}, and for each rule the key of one element there whose value is no time. */
    record Page(ReadResult expired, KeyRange range, Map<ExpiryRule, byte[]> invalidTimeKeys) {}

    KeySpace getSpace() {
        return scan.rules().getFirst().element() == ElementType.VERTEX ? KeySpace.VERTEX : KeySpace.OUT_EDGE;
    }

    Page readPage(StoreView view) {
        byte[][] labels =
                names.encodeAll(scan.rules().stream().map(ExpiryRule::label).toList());
        byte[] spacePrefix = layout.getSpacePrefix(getSpace());
        boolean readsVertices = getSpace() == KeySpace.VERTEX;
        EdgeFormat format = new EdgeFormat(layout, names);
        List<VertexRecord> vertices = new ArrayList<>();
        List<EdgeRecord> edges = new ArrayList<>();
        GraphScanner scanner = new GraphScanner(layout, names, view::scan, MAX_PAGE_ENTRIES);
        Map<ExpiryRule, byte[]> invalidTimeKeys = new LinkedHashMap<>();
        byte[] startKey = KeyLayout.concatenate(spacePrefix, scan.cursor());
        GraphScanner.Page page = scanner.scanPage(getSpace(), startKey, MAX_PAGE_ENTRIES, (key, value) -> {
            ExpiryRule rule =
                    readsVertices ? findRule(labels, value, 0) : findRule(labels, key, layout.getUnitLength(key));
            if (rule != null && readsVertices) {
                VertexRecord vertex = scanner.decodeVertex(key, value, List.of(rule.property()));
                if (ExpiryPredicates.isExpiredVertex(rule, vertex, scan.nowMillis())) {
                    vertices.add(new VertexRecord(vertex.id(), vertex.label(), Map.of()));
                } else if (!vertex.getValues(rule.property()).stream()
                        .allMatch(time -> ExpiryPredicates.isTime(time.value()))) {
                    invalidTimeKeys.put(rule, key);
                }
            } else if (rule != null) {
                Object time = format.findProperty(key, value, rule.property());
                if (ExpiryPredicates.isExpiredValue(rule, time, scan.nowMillis())) {
                    edges.add(format.decode(key, value));
                } else if (time != null && !ExpiryPredicates.isTime(time)) {
                    invalidTimeKeys.put(rule, key);
                }
            }
        });
        byte[] nextKey = page.cursor();
        byte[] cursor = nextKey == null ? null : Arrays.copyOfRange(nextKey, spacePrefix.length, nextKey.length);
        return new Page(
                readsVertices
                        ? new ReadResult.VertexScan(vertices, page.examinedCount(), cursor)
                        : new ReadResult.EdgeScan(edges, page.examinedCount(), cursor),
                new KeyRange(
                        startKey,
                        nextKey == null ? KeyRange.ofSpace(layout, getSpace()).toKey() : nextKey),
                invalidTimeKeys);
    }

    private @Nullable ExpiryRule findRule(byte[][] labels, byte[] bytes, int labelOffset) {
        for (int index = 0; index < labels.length; index++) {
            if (NameDictionary.isNameAt(bytes, labelOffset, labels[index])) {
                return scan.rules().get(index);
            }
        }
        return null;
    }
}
