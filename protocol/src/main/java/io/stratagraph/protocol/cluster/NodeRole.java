package io.stratagraph.protocol.cluster;

import java.util.Locale;

/** The tier that a node belongs to. */
public enum NodeRole {
    FRONT,
    STORAGE,
    INDEX;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
