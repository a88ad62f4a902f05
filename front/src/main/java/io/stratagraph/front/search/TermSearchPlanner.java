package io.stratagraph.front.search;

import io.stratagraph.front.search.IndexScan.Shape;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.IpAddresses;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.Words;
import io.stratagraph.protocol.index.FuzzyWord;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Plans {@code g.call('search', parameters)}. Each term of the search is a condition on the keys of an {@code ip} or
 * {@code text} index, and a result has one value whose keys satisfy every term.
 */
public final class TermSearchPlanner {
    public static final int MAX_WORD_COUNT = 64;

    private static final List<String> MODES = List.of("cidr", "words", "prefix", "fuzzy");
    private static final String USAGE =
            "search takes 'label', 'property' and exactly one of 'cidr', 'words', 'prefix' and 'fuzzy'";
    private static final int PARAMETER_COUNT = 3;
    private static final int MAX_PROBED_TERM_COUNT = 3;
    private static final int MIN_LENGTH_FOR_ONE_EDIT = 3;
    private static final int MIN_LENGTH_FOR_TWO_EDITS = 6;
    private static final int IPV4_MAPPED_PREFIX_BITS = 96;

    private TermSearchPlanner() {}

    /** Returns the plan, or throws {@code INVALID_REQUEST} for wrong {@code parameters} or a missing index. */
    public static SearchPlan plan(Schema schema, long timestamp, Map<?, ?> parameters) {
        String mode = MODES.stream().filter(parameters::containsKey).findFirst().orElse(null);
        if (mode == null || parameters.size() != PARAMETER_COUNT) {
            throw StratagraphException.invalidRequest(USAGE + ", but got " + parameters.keySet());
        }
        String label = getString(parameters, "label");
        IndexType type = mode.equals("cidr") ? IndexType.IP : IndexType.TEXT;
        IndexDefinition index = getIndex(schema, timestamp, label, getString(parameters, "property"), type);
        String operand = getString(parameters, mode);
        List<IndexScan> terms = type == IndexType.IP
                ? List.of(new IndexScan(index, KeyRanges.of(parseCidr(operand)), Shape.BOUNDED_RANGE))
                : planWords(index, mode, operand);
        List<Predicate<byte[]>> conditions =
                terms.stream().map(IndexScan::createKeyCondition).toList();
        return new SearchPlan(
                label,
                List.of(),
                vertex -> hasMatchingValue(vertex, index, conditions),
                terms.subList(0, Math.min(terms.size(), MAX_PROBED_TERM_COUNT)),
                null);
    }

    private static boolean hasMatchingValue(
            VertexRecord vertex, IndexDefinition index, List<Predicate<byte[]>> conditions) {
        return vertex.getValues(index.property()).stream()
                .map(property -> index.encodeKeys(List.of(property.value())))
                .anyMatch(keys ->
                        conditions.stream().allMatch(condition -> keys.stream().anyMatch(condition)));
    }

    /** Returns one scan per word; the first ones are likely to be the most selective. */
    private static List<IndexScan> planWords(IndexDefinition index, String mode, String text) {
        List<String> words = Words.split(text);
        if (words.size() > MAX_WORD_COUNT) {
            throw StratagraphException.invalidRequest("search parameter '%s' has wordCount=%d, above maxWordCount=%d"
                    .formatted(mode, words.size(), MAX_WORD_COUNT));
        }
        if (words.isEmpty()) {
            return List.of(new IndexScan(index, KeyRanges.EMPTY, Shape.VALUES));
        }
        List<IndexScan> scans = new ArrayList<>();
        if (mode.equals("prefix")) {
            byte[] prefix = IndexKeys.encodeStringPrefix(IndexKeys.WORD, words.removeLast());
            scans.add(new IndexScan(index, KeyRanges.of(KeyRange.ofPrefix(prefix)), Shape.BOUNDED_RANGE));
        }
        words.sort(Comparator.comparingInt(String::length).reversed());
        for (String word : words) {
            int editCount = mode.equals("fuzzy") ? getMaxEditCount(word) : 0;
            byte[] prefix =
                    editCount == 0 ? IndexKeys.encodeString(IndexKeys.WORD, word) : IndexKeys.encodeTag(IndexKeys.WORD);
            scans.add(new IndexScan(
                    index,
                    KeyRanges.of(KeyRange.ofPrefix(prefix)),
                    Shape.VALUES,
                    editCount == 0 ? null : new FuzzyWord(word, editCount)));
        }
        scans.sort(Comparator.comparing(IndexScan::shape));
        return scans;
    }

    private static int getMaxEditCount(String word) {
        int length = word.codePointCount(0, word.length());
        if (length < MIN_LENGTH_FOR_ONE_EDIT) {
            return 0;
        }
        return length < MIN_LENGTH_FOR_TWO_EDITS ? 1 : FuzzyWord.MAX_EDIT_COUNT;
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
        IndexDefinition index = schema.findIndex(label, property);
        if (index == null || index.type() != type) {
            throw StratagraphException.invalidRequest(
                    "This search needs the index {label: %s, property: %s, type: %s}; add it with 'schema apply'"
                            .formatted(label, property, type.getName()));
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
