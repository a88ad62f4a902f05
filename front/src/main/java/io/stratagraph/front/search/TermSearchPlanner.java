package io.stratagraph.front.search;

import io.stratagraph.front.search.IndexScan.Shape;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.IpAddresses;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Plans {@code g.call('search', parameters)} on an {@code ip} or {@code text} index. One value of a result matches alone. */
public final class TermSearchPlanner {
    private static final List<String> MODES = List.of("cidr", "words", "prefix", "fuzzy");
    private static final String USAGE =
            "search takes an optional 'label', 'property' and exactly one of 'cidr', 'words', 'prefix' and 'fuzzy'";
    private static final int REQUIRED_PARAMETER_COUNT = 2;
    private static final int IPV4_MAPPED_PREFIX_BITS = 96;

    private TermSearchPlanner() {}

    /** Returns the plan, or throws {@code INVALID_REQUEST} for wrong {@code parameters} or a missing index. */
    public static SearchPlan plan(Schema schema, long timestamp, Map<?, ?> parameters) {
        String mode = MODES.stream().filter(parameters::containsKey).findFirst().orElse(null);
        boolean hasLabel = parameters.containsKey("label");
        if (mode == null || parameters.size() != REQUIRED_PARAMETER_COUNT + (hasLabel ? 1 : 0)) {
            throw StratagraphException.invalidRequest(USAGE + ", but got " + parameters.keySet());
        }
        String label = hasLabel ? getString(parameters, "label") : IndexDefinition.ANY_LABEL;
        IndexType type = mode.equals("cidr") ? IndexType.IP : IndexType.TEXT;
        IndexDefinition index = getIndex(schema, timestamp, label, getString(parameters, "property"), type);
        String operand = getString(parameters, mode);
        if (type == IndexType.IP) {
            IndexScan scan = new IndexScan(index, KeyRanges.of(parseCidr(operand)), Shape.BOUNDED_RANGE);
            return createPlan(
                    label,
                    index,
                    List.of(scan),
                    value -> index.encodeKeys(List.of(value)).stream().anyMatch(scan.ranges()::contains));
        }
        WordSearch search = new WordSearch(mode, operand);
        return createPlan(label, index, search.planScans(index), search::matches);
    }

    private static SearchPlan createPlan(
            String label, IndexDefinition index, List<IndexScan> scans, Predicate<String> condition) {
        return new SearchPlan(
                label,
                List.of(),
                vertex -> vertex.getValues(index.property()).stream()
                        .anyMatch(property -> property.value() instanceof String value && condition.test(value)),
                scans,
                null);
    }

    /** Parses {@code ADDRESS/BITS}, whose host bits are ignored, or a single address. */
    private static KeyRange parseCidr(String cidr) {
        int separator = cidr.indexOf('/');
        String addressText = separator < 0 ? cidr : cidr.substring(0, separator);
        byte[] lowest = IpAddresses.parse(addressText);
        if (lowest == null || (separator >= 0 && !cidr.substring(separator + 1).matches("[0-9]{1,3}"))) {
            throw StratagraphException.invalidRequest(
                    "search parameter 'cidr' must be an IPv4 or IPv6 network such as 192.0.2.0/25 or 2001:db8::/32");
        }
        int addressBits = lowest.length * Byte.SIZE;
        int skippedBits = addressBits == Integer.SIZE && addressText.contains(":") ? IPV4_MAPPED_PREFIX_BITS : 0;
        int prefixBits = separator < 0 ? addressBits : Integer.parseInt(cidr.substring(separator + 1)) - skippedBits;
        if (prefixBits < 0 || prefixBits > addressBits) {
            throw StratagraphException.invalidRequest("search parameter 'cidr' has prefixLength=%d outside %d..%d"
                    .formatted(prefixBits + skippedBits, skippedBits, addressBits + skippedBits));
        }
        byte[] highest = lowest.clone();
        for (int bit = prefixBits; bit < addressBits; bit++) {
            int mask = 0x80 >> (bit % Byte.SIZE);
            lowest[bit / Byte.SIZE] &= (byte) ~mask;
            highest[bit / Byte.SIZE] |= (byte) mask;
        }
        return new KeyRange(
                IndexKeys.encodeAddress(lowest), KeyPrefixes.getPrefixEnd(IndexKeys.encodeAddress(highest)));
    }

    private static IndexDefinition getIndex(
            Schema schema, long timestamp, String label, String property, IndexType type) {
        IndexDefinition index = schema.findIndexes(label, property).stream()
                .filter(candidate -> candidate.type() == type && !candidate.isDropping())
                .max(Comparator.comparing((IndexDefinition candidate) -> candidate.isReadyAt(timestamp))
                        .thenComparing(IndexDefinition::label))
                .orElse(null);
        if (index == null) {
            throw StratagraphException.invalidRequest(
                    "This search needs the index {%sproperty: %s, type: %s}; add it with 'schema apply'"
                            .formatted(label.isEmpty() ? "" : "label: " + label + ", ", property, type.getName()));
        }
        if (!index.isReadyAt(timestamp)) {
            throw StratagraphException.retryable("index=%s is still being built".formatted(index.getName()));
        }
        return index;
    }

    private static String getString(Map<?, ?> parameters, String name) {
        if (parameters.get(name) instanceof String value) {
            return value;
        }
        throw StratagraphException.invalidRequest("search parameter '%s' must be a string; %s".formatted(name, USAGE));
    }
}
