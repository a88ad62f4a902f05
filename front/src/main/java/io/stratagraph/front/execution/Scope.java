package io.stratagraph.front.execution;

import io.stratagraph.front.plan.PlanNode.Dedup;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One run of a plan or child plan: its groups, its loop counters, and the memory that its operators hold. */
final class Scope {
    /**
     * The iteration of a loop. Loops are breadth first, so all rows of a scope have the same counters.
     *
     * @param outer the iteration of the enclosing loop
     */
    record Iteration(
            @Nullable String loopName, int count, @Nullable Iteration outer) {}

    final QueryContext context;
    /** Whether every step takes one traverser at a time. */
    final boolean isInterleaved;

    final @Nullable Iteration iteration;
    /** All groups are below this number. It grows with the keys of a {@code group} step until that step's input ends. */
    int groupCount;

    private final boolean hasOneGroup;
    private final @Nullable Scope parent;
    /** The scope whose lifetime a {@code dedup} in this one has: the outermost that has the same groups. */
    private final Scope stateOwner;

    private @Nullable IdentityHashMap<Dedup, Set<Object>> seenKeys;
    /** The groups for which the plan runs; null for all. */
    private @Nullable BitSet activeGroups;
    /** Includes the bytes of all open descendants. */
    private long reservedBytes;

    Scope(QueryContext context) {
        this(context, null, 1, false, false, null);
    }

    private Scope(
            QueryContext context,
            @Nullable Scope parent,
            int groupCount,
            boolean keepsGroups,
            boolean isInterleaved,
            @Nullable Iteration iteration) {
        this.context = context;
        this.parent = parent;
        this.groupCount = groupCount;
        this.hasOneGroup = (keepsGroups && parent != null) ? parent.hasOneGroup : (groupCount == 1);
        this.stateOwner = keepsGroups && parent != null ? parent.stateOwner : this;
        this.activeGroups = (keepsGroups && parent != null) ? parent.activeGroups : null;
        this.isInterleaved = isInterleaved;
        this.iteration = iteration;
    }

    /** Opens the scope of a child plan that has {@code childGroupCount} groups of its own. */
    Scope openChild(int childGroupCount) {
        return new Scope(context, this, childGroupCount, false, isInterleaved, iteration);
    }

    /** Opens a scope with the same groups in which the loop {@code loopName} has completed {@code count} iterations. */
    Scope openIteration(@Nullable String loopName, int count) {
        return new Scope(context, this, groupCount, true, isInterleaved, new Iteration(loopName, count, iteration));
    }

    /** Opens a scope with the same groups that runs only for {@code groups}. */
    Scope openSubset(BitSet groups) {
        Scope subset = new Scope(context, this, groupCount, true, isInterleaved, iteration);
        subset.activeGroups = groups;
        return subset;
    }

    /** Returns whether the plan runs for {@code group}. If so, a reduction has a result for it even without a row. */
    boolean isActive(int group) {
        return activeGroups == null || activeGroups.get(group);
    }

    Scope openInterleaved() {
        return new Scope(context, this, groupCount, true, true, iteration);
    }

    /** Returns whether this is the scope of a statement, which lasts until the query ends. */
    boolean isRoot() {
        return parent == null;
    }

    boolean hasOneGroup() {
        return hasOneGroup;
    }

    Scope getStateOwner() {
        return stateOwner;
    }

    /** Returns the keys that {@code node} has passed in earlier iterations, or else {@code emptySet} for all later ones. */
    Set<Object> shareKeys(Dedup node, Set<Object> emptySet) {
        if (seenKeys == null) {
            seenKeys = new IdentityHashMap<>(2);
        }
        return seenKeys.computeIfAbsent(node, _ -> emptySet);
    }

    /** Charges {@code deltaBytes}, which may be negative, until this scope or an ancestor is closed. */
    void changeMemory(long deltaBytes) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            scope.reservedBytes += deltaBytes;
        }
        context.changeMemory(deltaBytes);
    }

    /** Charges the memory of {@code value} and {@code overheadBytes}, and the work of measuring it. Returns the bytes. */
    long retainValue(@Nullable Object value, long overheadBytes) {
        long valueBytes = context.measureValue(value);
        changeMemory(valueBytes + overheadBytes);
        return valueBytes + overheadBytes;
    }

    /** Releases the memory of this scope and of its descendants, which must not be used afterwards. */
    void close() {
        if (reservedBytes != 0) {
            changeMemory(-reservedBytes);
        }
    }
}
