package io.stratagraph.front.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last entry of an immutable path. Rows that share a prefix share its nodes. */
final class PathNode {
    /** The path without entries. */
    static final PathNode EMPTY = new PathNode(null, "", List.of());

    private final @Nullable PathNode parent;
    final Object value;
    final List<String> labels;

    private PathNode(@Nullable PathNode parent, Object value, List<String> labels) {
        this.parent = parent;
        this.value = value;
        this.labels = labels;
    }

    PathNode append(Object newValue) {
        return new PathNode(this, newValue, List.of());
    }

    PathNode addLabels(List<String> newLabels) {
        List<String> allLabels = new ArrayList<>(labels);
        allLabels.addAll(newLabels);
        return new PathNode(parent, value, allLabels);
    }

    /** Returns the value of the last entry that has {@code label}. */
    @Nullable
    Object findLast(String label) {
        for (PathNode node = this; node != null; node = node.parent) {
            if (node.labels.contains(label)) {
                return node.value;
            }
        }
        return null;
    }

    /** Returns whether no value occurs twice. */
    boolean isSimple() {
        for (PathNode node = this; node.parent != null; node = node.parent) {
            Object canonicalValue = ValueSteps.canonicalize(node.value);
            for (PathNode other = node.parent; other.parent != null; other = other.parent) {
                if (ValueSteps.canonicalize(other.value).equals(canonicalValue)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns the entries, first to last. */
    List<PathNode> getEntries() {
        List<PathNode> entries = new ArrayList<>();
        for (PathNode node = this; node.parent != null; node = node.parent) {
            entries.add(node);
        }
        return entries.reversed();
    }
}
