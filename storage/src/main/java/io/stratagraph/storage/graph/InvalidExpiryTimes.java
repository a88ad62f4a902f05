package io.stratagraph.storage.graph;

import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.Schema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The expiry rules whose scans of one replica met a value that is no time. One key per rule shows when that has ended. */
public final class InvalidExpiryTimes {
    private final Map<ExpiryRule, byte[]> keysByRule = new LinkedHashMap<>();

    public List<ExpiryRule> listRules() {
        return List.copyOf(keysByRule.keySet());
    }

    void recordPage(ExpiryScanner.Page page, List<ExpiryRule> scannedRules) {
        keysByRule
                .entrySet()
                .removeIf(entry ->
                        scannedRules.contains(entry.getKey()) && page.range().containsKey(entry.getValue()));
        keysByRule.putAll(page.invalidTimeKeys());
    }

    void setSchema(Schema schema) {
        keysByRule.keySet().retainAll(schema.expiryRules());
    }
}
