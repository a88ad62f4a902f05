package io.stratagraph.transaction.search;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.query.IpNetwork;
import io.stratagraph.model.query.TermFilter;
import io.stratagraph.model.query.WordMatcher;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.transaction.search.IndexScan.Shape;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Plans {@code g.call('search', parameters)} on an {@code ip} or {@code text} index. One value of a result matches alone. */
public final class TermSearchPlanner {
    private static final List<String> MODES = List.of(TermFilter.CIDR_MODE, "words", "prefix", "fuzzy");
    private static final String USAGE =
            "search takes an optional 'label', 'property' and exactly one of 'cidr', 'words', 'prefix' and 'fuzzy'";
    private static final int REQUIRED_PARAMETER_COUNT = 2;

    private TermSearchPlanner() {}

    /** Returns the plan, or throws {@code INVALID_REQUEST} for wrong {@code parameters} or a missing index. */
    public static SearchPlan plan(Schema schema, long timestamp, Map<?, ?> parameters) {
        String mode = getMode(parameters);
        String label = parameters.containsKey("label") ? getString(parameters, "label") : IndexDefinition.ANY_LABEL;
        IndexType type = mode.equals(TermFilter.CIDR_MODE) ? IndexType.IP : IndexType.TEXT;
        IndexDefinition index = getIndex(schema, timestamp, label, getString(parameters, "property"), type);
        TermFilter filter = parseFilter(parameters);
        return new SearchPlan(label, List.of(), filter, planScans(index, filter), null);
    }

    /** Returns the condition on the searched property, or throws {@code INVALID_REQUEST} for wrong {@code parameters}. */
    public static TermFilter parseFilter(Map<?, ?> parameters) {
        String mode = getMode(parameters);
        return new TermFilter(getString(parameters, "property"), mode, getString(parameters, mode));
    }

    private static String getMode(Map<?, ?> parameters) {
        String mode = MODES.stream().filter(parameters::containsKey).findFirst().orElse(null);
        if (mode == null || parameters.size() != REQUIRED_PARAMETER_COUNT + (parameters.containsKey("label") ? 1 : 0)) {
            throw StratagraphException.invalidRequest(USAGE + ", but got " + parameters.keySet());
        }
        return mode;
    }

    private static List<IndexScan> planScans(IndexDefinition index, TermFilter filter) {
        if (filter.getMatcher() instanceof IpNetwork network) {
            KeyRange range = new KeyRange(network.encodeStartKey(), network.encodeEndKey());
            return List.of(new IndexScan(index, KeyRanges.of(range), Shape.BOUNDED_RANGE));
        }
        return new WordSearch((WordMatcher) filter.getMatcher()).planScans(index);
    }

    private static IndexDefinition getIndex(
            Schema schema, long timestamp, String label, String property, IndexType type) {
        IndexDefinition index = schema.findIndexes(label, property).stream()
                .filter(candidate -> candidate.isVertexIndexOfType(type) && !candidate.isDropping())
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
