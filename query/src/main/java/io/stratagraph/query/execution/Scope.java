package io.stratagraph.query.execution;

import io.stratagraph.query.plan.PlanNode.Dedup;
import java.util.BitSet;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** One run of a plan or child plan: its invocations, its loop counters, and the memory that its operators hold. */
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
    /** All invocations are below this number. It grows with the keys of a {@code group} step until that step's input ends. */
    int invocationCount;

    private final boolean hasOneInvocation;
    private final @Nullable Scope parent;
    /** The scope whose lifetime a {@code dedup} in this one has: the outermost that has the same invocations. */
    private final Scope stateOwner;

    private @Nullable IdentityHashMap<Dedup, SeenKeys> seenKeys;
    /** The invocations for which the plan runs; null for all. */
    private @Nullable BitSet activeInvocations;
    /** Includes the bytes of all open descendants. */
    private long reservedBytes;

    Scope(QueryContext context) {
        this(context, null, 1, false, false, null);
    }

    private Scope(
            QueryContext context,
            @Nullable Scope parent,
            int invocationCount,
            boolean keepsInvocations,
            boolean isInterleaved,
            @Nullable Iteration iteration) {
        this.context = context;
        this.parent = parent;
        this.invocationCount = invocationCount;
        this.hasOneInvocation = (keepsInvocations && parent != null) ? parent.hasOneInvocation : (invocationCount == 1);
        this.stateOwner = keepsInvocations && parent != null ? parent.stateOwner : this;
        this.activeInvocations = (keepsInvocations && parent != null) ? parent.activeInvocations : null;
        this.isInterleaved = isInterleaved;
        this.iteration = iteration;
    }

    /** Opens the scope of a child plan that has {@code childInvocationCount} invocations of its own. */
    Scope openChild(int childInvocationCount) {
        return new Scope(context, this, childInvocationCount, false, isInterleaved, iteration);
    }

    /** Opens a scope with the same invocations in which the loop {@code loopName} has completed {@code count} iterations. */
    Scope openIteration(@Nullable String loopName, int count) {
        return new Scope(
                context, this, invocationCount, true, isInterleaved, new Iteration(loopName, count, iteration));
    }

    /** Opens a scope with the same invocations that runs only for {@code invocations}. */
    Scope openSubset(BitSet invocations) {
        Scope subset = new Scope(context, this, invocationCount, true, isInterleaved, iteration);
        subset.activeInvocations = invocations;
        return subset;
    }

    /** Returns whether the plan runs for {@code group}. If so, a reduction has a result for it even without a row. */
    boolean isActive(int invocation) {
        return activeInvocations == null || activeInvocations.get(invocation);
    }

    Scope openInterleaved() {
        return new Scope(context, this, invocationCount, true, true, iteration);
    }

    /** Returns whether this is the scope of a statement, which lasts until the query ends. */
    boolean isRoot() {
        return parent == null;
    }

    /** Returns whether this scope has the invocations of a loop's iteration, so that a {@code dedup} in it outlasts it. */
    @SuppressWarnings("ReferenceEquality") // A scope either opens an iteration or takes that of its parent.
    boolean isLoopBody() {
        return iteration != stateOwner.iteration;
    }

    boolean hasOneInvocation() {
        return hasOneInvocation;
    }

    Scope getStateOwner() {
        return stateOwner;
    }

    /** Returns the keys that {@code node} has passed in earlier iterations, or else {@code emptySet} for all later ones. */
    SeenKeys shareKeys(Dedup node, SeenKeys emptySet) {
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
