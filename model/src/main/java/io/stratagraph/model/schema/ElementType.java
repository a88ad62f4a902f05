package io.stratagraph.model.schema;

import java.util.Locale;

/** What an index covers, or an expiry rule removes. The ordinal is stored. */
public enum ElementType {
    VERTEX,
    EDGE;

    /** Returns the name in a schema file. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
