package io.stratagraph.query.fallback.process;

import io.stratagraph.model.value.EquivalenceMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalSideEffects;
import org.apache.tinkerpop.gremlin.process.traversal.step.Scoping;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.TraversalSelectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.GroupSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.SideEffectCapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.Tree;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.util.TraverserSet;
import org.apache.tinkerpop.gremlin.process.traversal.util.DefaultTraversalSideEffects;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.jspecify.annotations.Nullable;

/**
 * The side effects of a traversal with a named {@code group()}. TinkerPop keeps the states of the value traversal's first barrier in
 * the group's map until {@code cap()}. Here the states are separate, and every read of the map first updates its results.
 */
final class GroupSideEffects extends DefaultTraversalSideEffects {
    private static final class NamedGroup {
        final GroupSideEffectStep<Object, Object, Object> writer;
        final Map<@Nullable Object, @Nullable Object> states = new EquivalenceMap<>();
        final Map<@Nullable Object, @Nullable Object> results = new EquivalenceMap<>();
        final Set<@Nullable Object> changedKeys = EquivalenceMap.createSet(List.of());

        /** Whether a modulator may read the group. The value traversal is busy then, so the results must always be current. */
        final boolean readsItself;

        NamedGroup(GroupSideEffectStep<Object, Object, Object> writer) {
            this.writer = writer;
            this.readsItself = StepEffects.containsStep(
                    writer,
                    step -> step instanceof TraversalSelectStep
                            || step instanceof SideEffectCapStep
                            || (step instanceof Scoping reader
                                    && reader.getScopeKeys().contains(writer.getSideEffectKey())));
        }

        void updateResults() {
            Map<@Nullable Object, @Nullable Object> changes = new EquivalenceMap<>();
            changedKeys.forEach(key -> changes.put(key, copyState(states.get(key))));
            changedKeys.clear();
            results.putAll(writer.generateFinalResult(changes));
            changes.keySet().forEach(key -> results.remove(key, GroupRewriter.NO_RESULT));
        }
    }

    private final Map<String, NamedGroup> groups = new HashMap<>();

    private GroupSideEffects() {}

    /** Replaces the side effects of {@code root} if it has a named group. The value traversals must be final. */
    @SuppressWarnings("unchecked")
    static void installInto(Traversal.Admin<?, ?> root) {
        var writers = TraversalHelper.getStepsOfAssignableClassRecursively(GroupSideEffectStep.class, root);
        if (writers.isEmpty()) {
            return;
        }
        TraversalSideEffects original = root.getSideEffects();
        GroupSideEffects replacement = new GroupSideEffects();
        original.mergeInto(replacement);
        replacement.setSack(original.getSackInitialValue(), original.getSackSplitter(), original.getSackMerger());
        for (GroupSideEffectStep<Object, Object, Object> writer : writers) {
            if (!replacement.groups.containsKey(writer.getSideEffectKey())
                    && original.get(writer.getSideEffectKey()) instanceof Map<?, ?> initialStates) {
                NamedGroup group = new NamedGroup(writer);
                group.states.putAll(initialStates);
                group.results.putAll(initialStates);
                replacement.groups.put(writer.getSideEffectKey(), group);
            }
        }
        TraversalHelper.applyTraversalRecursively(traversal -> traversal.setSideEffects(replacement), root);
    }

    @Override
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <V> V get(String key) {
        NamedGroup group = groups.get(key);
        if (group == null) {
            return super.get(key);
        }
        if (!group.changedKeys.isEmpty()) {
            group.updateResults();
        }
        return (V) group.results;
    }

    @Override
    public void add(String key, Object value) {
        NamedGroup group = groups.get(key);
        if (group == null) {
            super.add(key, value);
            return;
        }
        Map<?, ?> update = (Map<?, ?>) value;
        Map<?, ?> merged = (Map<?, ?>) getReducer(key).apply(group.states, update);
        for (Object changedKey : update.keySet()) {
            group.states.put(changedKey, merged.get(changedKey));
            group.changedKeys.add(changedKey);
        }
        if (group.readsItself) {
            group.updateResults();
        }
    }

    /** Copies the parts of {@code state} that computing its result modifies: traversers, and the states of a nested group. */
    private static @Nullable Object copyState(@Nullable Object state) {
        if (state instanceof TraverserSet<?> traversers) {
            return copyTraversers(traversers);
        }
        if (!(state instanceof Map<?, ?> nestedStates) || state instanceof Tree) {
            return state;
        }
        Map<@Nullable Object, @Nullable Object> copy = new EquivalenceMap<>();
        nestedStates.forEach((key, nestedState) -> copy.put(key, copyState(nestedState)));
        return copy;
    }

    private static <S> TraverserSet<S> copyTraversers(TraverserSet<S> traversers) {
        TraverserSet<S> copy = new TraverserSet<>();
        traversers.forEach(traverser -> copy.add(traverser.split()));
        return copy;
    }
}
