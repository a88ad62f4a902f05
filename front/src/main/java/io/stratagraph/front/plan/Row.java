package io.stratagraph.front.plan;

import org.jspecify.annotations.Nullable;

/**
 * One traverser, with a bulk of one.
 *
 * @param value a {@link VertexValue}, an {@link EdgeValue}, a property value, or a list, map or path of those
 * @param group identifies the input of the enclosing child traversal from which the row descends; 0 at the top level.
 *     Limits, sorts and reductions keep separate state per group, so one pipeline serves a whole frontier.
 * @param path ends with {@code value}; null if no step of the query reads paths or step labels
 */
record Row(Object value, int group, @Nullable PathNode path) {
    /** Returns the row that results from a step from this row to {@code newValue}. */
    Row moveTo(Object newValue) {
        return new Row(newValue, group, path == null ? null : path.append(newValue));
    }

    Row withGroup(int newGroup) {
        return newGroup == group ? this : new Row(value, newGroup, path);
    }

    PathNode requirePath() {
        if (path == null) {
            throw new IllegalStateException("A step reads the path, but the plan does not track paths");
        }
        return path;
    }
}
