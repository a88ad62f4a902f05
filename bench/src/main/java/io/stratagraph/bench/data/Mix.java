package io.stratagraph.bench.data;

import java.util.Locale;

/** The variants of the workload. They have the same graph structure, operations and shares. The order is part of a stored format. */
public enum Mix {
    /** Links have no properties, and traversals test only a boolean. */
    STANDARD(IdFormat.INTEGER),

    /** Links have a {@code created_at}. Traversals follow the links of a time window, and test ranges of properties. */
    WINDOWED(IdFormat.STRING);

    private final IdFormat defaultIdFormat;

    Mix(IdFormat defaultIdFormat) {
        this.defaultIdFormat = defaultIdFormat;
    }

    public IdFormat getDefaultIdFormat() {
        return defaultIdFormat;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
