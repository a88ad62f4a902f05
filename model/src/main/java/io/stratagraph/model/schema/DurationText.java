package io.stratagraph.model.schema;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The durations of a schema file: a whole number and the unit s, m, h or d. */
public final class DurationText {
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,12})([smhd])");
    private static final String UNIT_NAMES = "smhd";
    private static final List<TimeUnit> UNITS =
            List.of(TimeUnit.SECONDS, TimeUnit.MINUTES, TimeUnit.HOURS, TimeUnit.DAYS);

    private DurationText() {}

    /** Returns the seconds in a duration such as {@code 90d}, or nothing for any other {@code text}. */
    public static OptionalLong parseSeconds(String text) {
        Matcher matcher = DURATION.matcher(text);
        return matcher.matches()
                ? OptionalLong.of(
                        UNITS.get(UNIT_NAMES.indexOf(matcher.group(2))).toSeconds(Long.parseLong(matcher.group(1))))
                : OptionalLong.empty();
    }

    /** Returns {@code seconds} in the largest unit that divides it. */
    public static String formatSeconds(long seconds) {
        int unit = UNITS.size() - 1;
        while (seconds % UNITS.get(unit).toSeconds(1) != 0) {
            unit--;
        }
        return "%d%c".formatted(seconds / UNITS.get(unit).toSeconds(1), UNIT_NAMES.charAt(unit));
    }
}
