package io.stratagraph.model.schema;

import io.stratagraph.model.StratagraphException;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Removes each vertex or edge with {@code label} once the time in its {@code property} is {@code afterSeconds} in the past. */
public record ExpiryRule(Element element, String label, String property, long afterSeconds) {
    public static final long MAX_AFTER_DAYS = 365_000;

    private static final Pattern DURATION = Pattern.compile("([0-9]{1,12})([smhd])");
    private static final String UNIT_NAMES = "smhd";
    private static final List<TimeUnit> UNITS =
            List.of(TimeUnit.SECONDS, TimeUnit.MINUTES, TimeUnit.HOURS, TimeUnit.DAYS);

    /** What a rule removes. The ordinal is stored. */
    public enum Element {
        VERTEX,
        EDGE;

        public String getName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public ExpiryRule {
        if (afterSeconds < 0 || afterSeconds > TimeUnit.DAYS.toSeconds(MAX_AFTER_DAYS)) {
            throw StratagraphException.invalidRequest("The expiry of label=%s has after=%ds, outside 0s..%dd"
                    .formatted(label, afterSeconds, MAX_AFTER_DAYS));
        }
    }

    /** Returns the seconds in a duration such as {@code 90d}, or nothing for any other {@code text}. */
    public static OptionalLong parseSeconds(String text) {
        Matcher matcher = DURATION.matcher(text);
        return matcher.matches()
                ? OptionalLong.of(
                        UNITS.get(UNIT_NAMES.indexOf(matcher.group(2))).toSeconds(Long.parseLong(matcher.group(1))))
                : OptionalLong.empty();
    }

    /** Returns {@link #afterSeconds} in the largest unit that divides it. */
    public String formatAfter() {
        int unit = UNITS.size() - 1;
        while (afterSeconds % UNITS.get(unit).toSeconds(1) != 0) {
            unit--;
        }
        return "%d%c".formatted(afterSeconds / UNITS.get(unit).toSeconds(1), UNIT_NAMES.charAt(unit));
    }

    public boolean hasSameScope(ExpiryRule other) {
        return element == other.element && label.equals(other.label);
    }
}
