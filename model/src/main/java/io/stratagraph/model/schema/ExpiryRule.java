package io.stratagraph.model.schema;

import io.stratagraph.model.StratagraphException;
import java.util.concurrent.TimeUnit;

/** Removes each vertex or edge with {@code label} once the time in its {@code property} is {@code afterSeconds} in the past. */
public record ExpiryRule(ElementType element, String label, String property, long afterSeconds) {
    public static final long MAX_AFTER_DAYS = 365_000;

    public ExpiryRule {
        if (afterSeconds < 0 || afterSeconds > TimeUnit.DAYS.toSeconds(MAX_AFTER_DAYS)) {
            throw StratagraphException.invalidRequest("The expiry of label=%s has after=%ds, outside 0s..%dd"
                    .formatted(label, afterSeconds, MAX_AFTER_DAYS));
        }
    }

    public String formatAfter() {
        return DurationText.formatSeconds(afterSeconds);
    }

    public boolean hasSameScope(ExpiryRule other) {
        return element == other.element && label.equals(other.label);
    }
}
