package io.stratagraph.model.value;

import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.MutablePath;
import org.jspecify.annotations.Nullable;

/**
 * The class of every path that is a value of a query. In it, null equals only null, whereas {@code equals} of TinkerPop's paths
 * lets a null of the receiver match any value.
 */
public final class ExactPath extends MutablePath {
    private static final long serialVersionUID = 1L;

    /** Returns a path with the values of {@code path}. It shares the sets of step labels, so it must get no further labels. */
    public static ExactPath copyOf(Path path) {
        ExactPath copy = new ExactPath();
        copy.objects.addAll(path.objects());
        copy.labels.addAll(path.labels());
        return copy;
    }

    @SuppressWarnings("ReferenceEquality")
    public static boolean areEqual(Path left, Path right) {
        return left == right
                || (left.objects().equals(right.objects()) && left.labels().equals(right.labels()));
    }

    @Override
    public Path subPath(@Nullable String fromLabel, @Nullable String toLabel) {
        return fromLabel == null && toLabel == null ? this : copyOf(super.subPath(fromLabel, toLabel));
    }

    @Override
    public ExactPath clone() {
        return copyOf(super.clone());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Path path && areEqual(this, path);
    }

    @Override
    public int hashCode() {
        return objects.hashCode();
    }
}
