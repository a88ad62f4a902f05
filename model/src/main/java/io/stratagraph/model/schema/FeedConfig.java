package io.stratagraph.model.schema;

import io.stratagraph.model.StratagraphException;

/** Turns the change feed on, which keeps each commit for {@code retentionSeconds}. */
public record FeedConfig(long retentionSeconds) {
    public FeedConfig {
        if (retentionSeconds < 1 || retentionSeconds > Integer.MAX_VALUE) {
            throw StratagraphException.invalidRequest("The change feed has retention=%ds, outside 1s..%ds"
                    .formatted(retentionSeconds, Integer.MAX_VALUE));
        }
    }

    public String formatRetention() {
        return DurationText.formatSeconds(retentionSeconds);
    }
}
