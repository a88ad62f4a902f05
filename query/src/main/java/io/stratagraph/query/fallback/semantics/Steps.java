package io.stratagraph.query.fallback.semantics;

import java.lang.reflect.Field;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalSideEffects;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FlatMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ExpandableStepIterator;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.util.TraverserSet;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/** Edits of a traversal that is not locked yet. */
public final class Steps {
    /** The search for an inherited field throws and catches an exception per subclass, so its result is cached. */
    private static final ClassValue<Map<String, Field>> FIELDS = new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    private Steps() {}

    /** Visits every step at any depth, each after the steps of its children. {@code action} may edit the traversal. */
    public static void forEachStep(Traversal.Admin<?, ?> traversal, Consumer<Step<?, ?>> action) {
        for (Step<?, ?> step : List.copyOf(traversal.getSteps())) {
            if (step instanceof TraversalParent parent) {
                parent.getLocalChildren().forEach(child -> forEachStep(child, action));
                parent.getGlobalChildren().forEach(child -> forEachStep(child, action));
            }
            action.accept(step);
        }
    }

    public static void replaceStep(Step<?, ?> step, Step<?, ?> replacement) {
        int index = findIndex(step);
        TraversalHelper.copyLabels(step, replacement, false);
        step.getTraversal().removeStep(index).addStep(index, replacement);
    }

    /** Replaces {@code step} by one that emits the values that {@code function} returns for each input. */
    static void replaceStep(Step<?, ?> step, Function<Traverser.Admin<Object>, Collection<?>> function) {
        replaceStep(step, new FunctionStep(step, function));
    }

    /** Returns the step that a function has replaced, or else {@code step} itself. */
    static Step<?, ?> getOriginalStep(Step<?, ?> step) {
        return step instanceof FunctionStep replacement ? replacement.original : step;
    }

    /** Passes each input of {@code step} through {@code adapter}; {@code explain()} shows {@code description}. */
    static void adaptInput(Step<?, ?> step, String description, UnaryOperator<Traverser.Admin<Object>> adapter) {
        step.getTraversal().addStep(findIndex(step), new InputStep(step.getTraversal(), description, adapter));
    }

    /** Returns a copy of {@code traverser} that holds {@code value}, with its path unchanged. */
    static Traverser.Admin<Object> substituteValue(Traverser.Admin<Object> traverser, @Nullable Object value) {
        Traverser.Admin<Object> copy = traverser.split();
        copy.set(value);
        return copy;
    }

    static TraversalSideEffects getSideEffects(Step<?, ?> step) {
        return TraversalHelper.getRootTraversal(step.getTraversal()).getSideEffects();
    }

    /** Returns whether the query of {@code step} has a merge operator for sacks or no bulk, which make merging part of its result. */
    public static boolean requestsMerging(Step<?, ?> step) {
        Traversal.Admin<?, ?> root = TraversalHelper.getRootTraversal(step.getTraversal());
        return root.getSideEffects().getSackMerger() != null || hasRequirement(root, TraverserRequirement.ONE_BULK);
    }

    /** Returns whether {@code step} is a barrier that does more than merge equal traversers. */
    public static boolean isComputingBarrier(Step<?, ?> step) {
        return step instanceof Barrier && !(step instanceof NoOpBarrierStep);
    }

    public static boolean hasRequirement(Traversal.Admin<?, ?> root, TraverserRequirement requirement) {
        return root.getSteps().stream().anyMatch(step -> step.getRequirements().contains(requirement));
    }

    /** Returns an argument of a step for which TinkerPop has no accessor. */
    public static @Nullable Object readArgument(Object holder, String fieldName) {
        try {
            return findField(holder, fieldName).get(holder);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot read field=" + fieldName + " of " + holder.getClass(), e);
        }
    }

    /** Sets a field of a step or a traversal for which TinkerPop has no setter. */
    public static void writeField(Object holder, String fieldName, Object value) {
        try {
            findField(holder, fieldName).set(holder, value);
        } catch (IllegalAccessException e) {
            throw new LinkageError("Cannot write field=" + fieldName + " of " + holder.getClass(), e);
        }
    }

    private static Field findField(Object holder, String fieldName) {
        Class<?> type = holder.getClass();
        return FIELDS.get(type)
                .computeIfAbsent(
                        fieldName,
                        name -> Objects.requireNonNull(
                                FieldUtils.getField(type, name, true), () -> "Found no field=" + name + " in " + type));
    }

    /** Makes {@code step} hold the traversers that its parent or child adds in {@code buffer}. */
    public static <S> void replaceInputBuffer(Step<S, ?> step, TraverserSet<S> buffer) {
        writeField(step, "starts", new ExpandableStepIterator<>(step, buffer));
    }

    /** Steps with the same arguments are equal, so {@code indexOf} could find another one. */
    public static int findIndex(Step<?, ?> step) {
        int index = 0;
        for (Step<?, ?> earlier = step.getPreviousStep();
                !(earlier instanceof EmptyStep);
                earlier = earlier.getPreviousStep()) {
            index++;
        }
        return index;
    }

    private static final class FunctionStep extends FlatMapStep<Object, Object> {
        private final Step<?, ?> original;
        private final String description;
        private final Function<Traverser.Admin<Object>, Collection<?>> function;

        FunctionStep(Step<?, ?> original, Function<Traverser.Admin<Object>, Collection<?>> function) {
            super(original.getTraversal());
            this.original = original;
            this.description = original.toString();
            this.function = function;
        }

        @Override
        @SuppressWarnings("unchecked")
        protected Iterator<Object> flatMap(Traverser.Admin<Object> traverser) {
            return (Iterator<Object>) function.apply(traverser).iterator();
        }

        @Override
        public String toString() {
            return description;
        }
    }

    private static final class InputStep extends AbstractStep<Object, Object> {
        private final String description;
        private final UnaryOperator<Traverser.Admin<Object>> adapter;

        InputStep(Traversal.Admin<?, ?> traversal, String description, UnaryOperator<Traverser.Admin<Object>> adapter) {
            super(traversal);
            this.description = description;
            this.adapter = adapter;
        }

        @Override
        protected Traverser.Admin<Object> processNextStart() {
            return adapter.apply(starts.next());
        }

        @Override
        public String toString() {
            return StringFactory.stepString(this, description);
        }
    }
}
