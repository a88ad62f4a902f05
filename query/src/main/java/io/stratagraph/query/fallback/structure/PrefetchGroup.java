package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.ElementId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Vertices that one batch of reads discovered, in the order in which a traversal is expected to visit them. What the
 * traversal reads at one member, it probably reads at the following ones.
 */
final class PrefetchGroup {
    /** Bounds the members examined per batch, so that a batch costs time in proportion to its size. */
    private static final int EXAMINED_PER_SELECTED = 8;

    private final List<ElementId> members = new ArrayList<>();

    int size() {
        return members.size();
    }

    /** Appends {@code id} and returns its index. */
    int add(ElementId id) {
        members.add(id);
        return members.size() - 1;
    }

    /** Returns {@code missed} and the distinct members from {@code startIndex} on, cyclically, that need the read. */
    List<ElementId> selectBatch(ElementId missed, int startIndex, int maxCount, Predicate<ElementId> needsRead) {
        Set<ElementId> batch = new LinkedHashSet<>();
        batch.add(missed);
        int examinedCount = Math.min(members.size(), maxCount * EXAMINED_PER_SELECTED);
        for (int offset = 0; offset < examinedCount && batch.size() < maxCount; offset++) {
            ElementId member = members.get((startIndex + offset) % members.size());
            if (needsRead.test(member)) {
                batch.add(member);
            }
        }
        return List.copyOf(batch);
    }
}
