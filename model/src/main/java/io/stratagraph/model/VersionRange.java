package io.stratagraph.model;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The numbers from {@code min} through {@code max} of the versions that a release supports. */
public record VersionRange(int min, int max) {
    private static final Pattern TEXT_PATTERN = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

    /** Reads the form of {@link #toString}, and returns nothing for any other text. */
    public static Optional<VersionRange> tryParse(String text) {
        Matcher matcher = TEXT_PATTERN.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        int min = Integer.parseInt(matcher.group(1));
        return Optional.of(new VersionRange(min, matcher.group(2) == null ? min : Integer.parseInt(matcher.group(2))));
    }

    public boolean contains(int version) {
        return min <= version && version <= max;
    }

    public boolean overlaps(VersionRange other) {
        return Math.max(min, other.min) <= Math.min(max, other.max);
    }

    /** Returns {@code MIN-MAX}, or one number if they are equal. */
    @Override
    public String toString() {
        return min == max ? Integer.toString(min) : min + "-" + max;
    }
}
