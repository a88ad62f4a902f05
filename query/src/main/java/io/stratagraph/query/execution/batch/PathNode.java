package io.stratagraph.query.execution.batch;

import io.stratagraph.model.value.ExactPath;
import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.ElementValue;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.jspecify.annotations.Nullable;

/**
 * The last entry of an immutable path. Rows that share a prefix share its nodes, and a prefix is freed with the last row
 * that has it. Its {@link PathMode} says which values it has. Paths with only the last value of each step label
 * are equal if they label the same elements, so traversers that came different ways can merge.
 */
public final class PathNode {
    /** The start of a path that has every value. */
    public static final PathNode EMPTY_FULL = new PathNode(null, null, List.of(), PathMode.FULL);

    /** The start of a path that has every labeled value. */
    public static final PathNode EMPTY_LABEL_HISTORY = new PathNode(null, null, List.of(), PathMode.LABEL_HISTORY);
    /** The start of a path that has only the last value of each step label. */
    public static final PathNode EMPTY_LABELED = new PathNode(null, null, List.of(), PathMode.LABELS);

    private final @Nullable PathNode parent;
    private final @Nullable Object value;
    private final List<String> labels;

    /** With {@code hasSeveralLabels}, saves the calls to the list on a walk along the path. */
    private final @Nullable String firstLabel;

    private final boolean hasSeveralLabels;
    private final PathMode mode;

    /** In a label history, whether the traverser is still at this entry, so that a further step label joins it. */
    private boolean isCurrent;
    /** Set once {@link #isSimple} has returned true, so that a longer path compares only its new entries. */
    private boolean isKnownSimple;

    private PathNode(@Nullable PathNode parent, @Nullable Object value, List<String> labels, PathMode mode) {
        this.parent = parent;
        this.value = value;
        this.labels = labels;
        this.firstLabel = labels.isEmpty() ? null : labels.get(0);
        this.hasSeveralLabels = labels.size() > 1;
        this.mode = mode;
    }

    public boolean growsInLoops() {
        return mode.growsInLoops();
    }

    /** Returns the path of a traverser that has moved to {@code newValue}. */
    public PathNode moveTo(@Nullable Object newValue) {
        if (mode == PathMode.FULL) {
            return new PathNode(this, newValue, List.of(), mode);
        }
        return isCurrent ? new PathNode(parent, value, labels, mode) : this;
    }

    /** Returns the path in which {@code currentValue}, the traverser's value, has {@code newLabels} too. */
    public PathNode addLabels(@Nullable Object currentValue, List<String> newLabels) {
        if (mode == PathMode.LABELS) {
            return new PathNode(removeEntry(newLabels), currentValue, newLabels, mode);
        }
        PathNode labeled = mode == PathMode.FULL || isCurrent
                ? new PathNode(parent, value, Plans.concatenate(labels, newLabels), mode)
                : new PathNode(this, currentValue, newLabels, mode);
        labeled.isCurrent = true;
        labeled.isKnownSimple = isKnownSimple;
        return labeled;
    }

    /** Returns what {@code select(pop, label)} yields, or {@link Values#ABSENT} if no entry has the label. */
    public @Nullable Object selectValue(String label, Pop pop) {
        List<@Nullable Object> values = null;
        for (PathNode node = this; node != null; node = node.parent) {
            if (node.hasLabel(label)) {
                if (pop == Pop.last) {
                    return node.value;
                }
                values = values == null ? new ArrayList<>() : values;
                values.add(node.value);
            }
        }
        if (values == null) {
            return Values.ABSENT;
        }
        Collections.reverse(values);
        return pop == Pop.first || (pop == Pop.mixed && values.size() == 1) ? values.getFirst() : values;
    }

    /** Returns the number of entries that have {@code label}. */
    public int countValues(String label) {
        int count = 0;
        for (PathNode node = this; node != null; node = node.parent) {
            count += node.hasLabel(label) ? 1 : 0;
        }
        return count;
    }

    private boolean hasLabel(String label) {
        return label.equals(firstLabel) || (hasSeveralLabels && labels.contains(label));
    }

    /** Returns whether no value occurs twice. */
    public boolean isSimple() {
        for (PathNode node = this; node.parent != null && !node.isKnownSimple; node = node.parent) {
            Object canonicalValue = Values.canonicalize(node.value);
            for (PathNode other = node.parent; other.parent != null; other = other.parent) {
                if (Objects.equals(canonicalValue, Values.canonicalize(other.value))) {
                    return false;
                }
            }
        }
        isKnownSimple = parent != null;
        return true;
    }

    /** Returns the values, first to last. */
    public List<@Nullable Object> getValues() {
        List<@Nullable Object> values = new ArrayList<>();
        getEntries().forEach(entry -> values.add(entry.value));
        return values;
    }

    /** Returns the entries from the first that has {@code fromLabel} to the first that has {@code toLabel}; null is an end. */
    public Path toPath(@Nullable String fromLabel, @Nullable String toLabel) {
        Path path = new ExactPath();
        for (PathNode entry : getEntries()) {
            path.extend(entry.value, entry.labels.isEmpty() ? Set.of() : new LinkedHashSet<>(entry.labels));
        }
        return path.subPath(fromLabel, toLabel);
    }

    /** Returns this path of labeled values without the entry that has exactly {@code oldLabels}. */
    @SuppressWarnings("ReferenceEquality") // An unchanged prefix is shared.
    private PathNode removeEntry(List<String> oldLabels) {
        if (parent == null || labels.equals(oldLabels)) {
            return parent == null ? this : parent;
        }
        PathNode prefix = parent.removeEntry(oldLabels);
        return prefix == parent ? this : new PathNode(prefix, value, labels, mode);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Comparing values with members could cost more than merging saves.
    public boolean equals(@Nullable Object other) {
        return this == other
                || (mode == PathMode.LABELS
                        && other instanceof PathNode path
                        && (value instanceof ElementValue ? value.equals(path.value) : value == path.value)
                        && labels.equals(path.labels)
                        && Objects.equals(parent, path.parent));
    }

    @Override
    public int hashCode() {
        return mode != PathMode.LABELS
                ? System.identityHashCode(this)
                : 31 * Objects.hashCode(parent)
                        + (value instanceof ElementValue ? value.hashCode() : System.identityHashCode(value));
    }

    private List<PathNode> getEntries() {
        List<PathNode> entries = new ArrayList<>();
        for (PathNode node = this; node.parent != null; node = node.parent) {
            entries.add(node);
        }
        return entries.reversed();
    }
}
