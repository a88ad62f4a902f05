package io.stratagraph.model;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/** Identifies a cluster for its whole life. The text form is 16 hexadecimal digits. */
public record ClusterId(long value) {
    /** The id of a cluster that has no partitions yet, and of a node that has not joined a cluster. */
    public static final ClusterId UNASSIGNED = new ClusterId(0);

    public static ClusterId generate(RandomGenerator random) {
        return new ClusterId(random.nextLong(1, Long.MAX_VALUE));
    }

    /** Parses the text form; throws {@link IllegalArgumentException} for anything else. */
    public static ClusterId parse(String text) {
        return new ClusterId(HexFormat.fromHexDigitsToLong(text));
    }

    public boolean isAssigned() {
        return value != 0;
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(value);
    }
}
