package io.stratagraph.transaction.search;

import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.transaction.search.IndexScan.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates conditions into the key ranges of a composite index: equality on the leading components, and any condition on the next.
 *
 * <p>Invariant: the ranges contain the key of every element that passes the conditions. An element without the first component has no key, so a
 * search must test or order by that.
 */
final class CompositeRanges {
    /** Bounds the product of the operands of several components. The conditions of later ones are then left to verification. */
    private static final int MAX_RANGE_COUNT = 4096;

    private CompositeRanges() {}

    /** Returns null if neither a filter nor the order is on the first component. */
    static @Nullable ScanOption planScan(
            IndexDefinition index, List<PropertyFilter> filters, @Nullable String orderKey) {
        List<byte[]> prefixes = List.of(IndexKeys.encodeComposite(index.types().size(), List.of()));
        List<KeyRange> suffixes = null;
        List<String> narrowedKeys = new ArrayList<>();
        byte[] orderPrefix = null;
        Shape shape = index.unique() ? Shape.UNIQUE_VALUES : Shape.VALUES;
        for (int position = 0; position < index.types().size(); position++) {
            String key = index.properties().get(position);
            IndexType type = index.types().get(position);
            List<ValuePredicate> predicates = filters.stream()
                    .filter(filter -> filter.key().equals(key))
                    .flatMap(filter -> filter.predicates().stream())
                    .toList();
            boolean isOrdered = key.equals(orderKey) && prefixes.size() == 1;
            if (position == 0 && predicates.isEmpty() && !isOrdered) {
                return null;
            }
            orderPrefix = isOrdered ? prefixes.getFirst() : orderPrefix;
            KeyRanges ranges = ValueRanges.forComponent(type, predicates);
            List<byte[]> keys = ValueRanges.findExactKeys(type, predicates, ranges);
            int factor = keys == null ? ranges.ranges().size() : keys.size();
            boolean isWithinLimit =
                    prefixes.size() == 1 || factor <= 1 || (long) prefixes.size() * factor <= MAX_RANGE_COUNT;
            Shape componentShape = Shape.classifyPredicates(predicates);
            if (isWithinLimit && componentShape != Shape.ALL_VALUES) {
                narrowedKeys.add(key);
            }
            if (keys == null || !isWithinLimit) {
                suffixes = isWithinLimit && (isOrdered || !predicates.isEmpty()) ? ranges.ranges() : null;
                shape = position == 0 ? componentShape : Shape.VALUES;
                break;
            }
            prefixes = prefixes.stream()
                    .flatMap(prefix -> keys.stream().map(suffix -> concatenate(prefix, suffix)))
                    .toList();
        }
        IndexScan scan = new IndexScan(index, combineRanges(prefixes, suffixes), shape);
        return orderPrefix == null
                ? new ScanOption(scan, narrowedKeys, false)
                : new ScanOption(
                        new IndexScan(index, scan.ranges(), shape, orderPrefix, null, null), narrowedKeys, true);
    }

    /** Returns the keys that consist of one of {@code prefixes} and bytes within {@code suffixes}, or any bytes if that is null. */
    private static KeyRanges combineRanges(List<byte[]> prefixes, @Nullable List<KeyRange> suffixes) {
        return KeyRanges.unionOf(prefixes.stream()
                .flatMap(prefix -> suffixes == null
                        ? Stream.of(KeyRange.ofPrefix(prefix))
                        : suffixes.stream()
                                .map(suffix -> new KeyRange(
                                        concatenate(prefix, suffix.from()), concatenate(prefix, suffix.to()))))
                .toList());
    }

    static byte[] concatenate(byte[] prefix, byte[] suffix) {
        byte[] bytes = Arrays.copyOf(prefix, prefix.length + suffix.length);
        System.arraycopy(suffix, 0, bytes, prefix.length, suffix.length);
        return bytes;
    }
}
