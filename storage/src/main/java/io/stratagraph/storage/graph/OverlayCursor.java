package io.stratagraph.storage.graph;

import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges a cursor with the entries of an {@link Overlay} in the same order. The overlay wins for equal keys. */
final class OverlayCursor implements EntryCursor {
    private final EntryCursor base;
    private final Iterator<Map.Entry<byte[], byte @Nullable []>> overlay;
    private final boolean reverse;

    private boolean baseConsumed = true;
    /** The key of {@link #base}, or null at its end. Valid while {@link #baseConsumed} is false. */
    private byte @Nullable [] baseKey;

    private Map.@Nullable Entry<byte[], byte @Nullable []> overlayEntry;
    private byte @Nullable [] key;
    /** Null while the current entry comes from {@link #base}. */
    private byte @Nullable [] overlayValue;

    OverlayCursor(EntryCursor base, Iterator<Map.Entry<byte[], byte @Nullable []>> overlay, boolean reverse) {
        this.base = base;
        this.overlay = overlay;
        this.reverse = reverse;
    }

    @Override
    public boolean next() {
        while (true) {
            if (baseConsumed) {
                baseKey = base.next() ? base.getKey() : null;
                baseConsumed = false;
            }
            if (overlayEntry == null && overlay.hasNext()) {
                overlayEntry = overlay.next();
            }
            if (overlayEntry == null || (baseKey != null && precedes(baseKey, overlayEntry.getKey()))) {
                key = baseKey;
                overlayValue = null;
                baseConsumed = key != null;
                return key != null;
            }
            key = overlayEntry.getKey();
            overlayValue = overlayEntry.getValue();
            overlayEntry = null;
            baseConsumed = Arrays.equals(baseKey, key);
            if (overlayValue != null) {
                return true;
            }
        }
    }

    @Override
    public byte[] getKey() {
        return Objects.requireNonNull(key);
    }

    @Override
    public byte[] getValue() {
        return overlayValue != null ? overlayValue : base.getValue();
    }

    @Override
    public void close() {
        base.close();
    }

    private boolean precedes(byte[] left, byte[] right) {
        int comparison = Arrays.compareUnsigned(left, right);
        return reverse ? comparison > 0 : comparison < 0;
    }
}
