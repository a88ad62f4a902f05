package io.stratagraph.query.fallback.semantics;

import io.stratagraph.model.value.ExactPath;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalSideEffects;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PathStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ImmutablePath;
import org.apache.tinkerpop.gremlin.structure.util.Attachable;
import org.jspecify.annotations.Nullable;

/**
 * Adds a path to one of TinkerPop's traversers without a path, which keeps the value, bulk, sack and loop counters.
 *
 * <p>TinkerPop's own traversers with a path merge if one has null where the other has any value, and fail to label a null.
 */
final class PathTraverser<T> implements Traverser.Admin<T> {
    private static final long serialVersionUID = 1L;

    private final Traverser.Admin<T> delegate;

    /** False if the path has only the values with a step label. */
    private final boolean hasWholePath;

    private Path path;

    private PathTraverser(Traverser.Admin<T> delegate, boolean hasWholePath, Path path) {
        this.delegate = delegate;
        this.hasWholePath = hasWholePath;
        this.path = path;
    }

    /** Returns the traverser whose path starts with the value of {@code delegate}, which {@code step} has generated. */
    static <T> PathTraverser<T> startPath(Traverser.Admin<T> delegate, boolean hasWholePath, Step<?, ?> step) {
        return new PathTraverser<>(delegate, hasWholePath, ImmutablePath.make()).recordVisit(step);
    }

    private PathTraverser<T> recordVisit(Step<?, ?> step) {
        Set<String> labels = step.getLabels();
        if (hasWholePath || !labels.isEmpty()) {
            path = path.extend(get(), labels);
        }
        return this;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> Traverser.Admin<R> split(R value, Step<T, R> step) {
        // PathStep is final, and records its result in the path before a later step could convert it.
        R result = step instanceof PathStep<?> ? (R) ExactPath.copyOf((Path) value) : value;
        return new PathTraverser<>(delegate.split(result, step), hasWholePath, path).recordVisit(step);
    }

    @Override
    public Traverser.Admin<T> split() {
        return new PathTraverser<>(delegate.split(), hasWholePath, path);
    }

    @Override
    public Traverser<T> clone() {
        return new PathTraverser<>(delegate.clone().asAdmin(), hasWholePath, path);
    }

    @Override
    public Path path() {
        return path;
    }

    @Override
    public void addLabels(Set<String> labels) {
        if (!labels.isEmpty()) {
            boolean isRecorded = !path.isEmpty() && (hasWholePath || Objects.equals(get(), path.head()));
            path = isRecorded ? path.extend(labels) : path.extend(get(), labels);
        }
    }

    @Override
    public void keepLabels(Set<String> labels) {
        Set<String> otherLabels = new HashSet<>();
        path.labels().forEach(otherLabels::addAll);
        otherLabels.removeAll(labels);
        dropLabels(otherLabels);
    }

    @Override
    public void dropLabels(Set<String> labels) {
        path = hasWholePath ? path : path.retract(labels);
    }

    @Override
    public void dropPath() {
        path = ImmutablePath.make();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PathTraverser<?> traverser
                && delegate.equals(traverser.delegate)
                && ExactPath.areEqual(path, traverser.path);
    }

    @Override
    public int hashCode() {
        return 31 * delegate.hashCode() + path.hashCode();
    }

    @Override
    public Traverser.Admin<T> detach() {
        throw new UnsupportedOperationException("Only a GraphComputer detaches a traverser");
    }

    @Override
    public T get() {
        return delegate.get();
    }

    @Override
    public void set(T value) {
        delegate.set(value);
    }

    @Override
    public T attach(Function<Attachable<T>, T> method) {
        return delegate.attach(method);
    }

    @Override
    public void merge(Traverser.Admin<?> other) {
        delegate.merge(other);
    }

    @Override
    public long bulk() {
        return delegate.bulk();
    }

    @Override
    public void setBulk(long count) {
        delegate.setBulk(count);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals")
    public <S> S sack() {
        return delegate.sack();
    }

    @Override
    public <S> void sack(S sack) {
        delegate.sack(sack);
    }

    @Override
    public int loops() {
        return delegate.loops();
    }

    @Override
    public int loops(String loopName) {
        return delegate.loops(loopName);
    }

    @Override
    public Set<String> getLoopNames() {
        return delegate.getLoopNames();
    }

    @Override
    public void initialiseLoops(String stepLabel, String loopName) {
        delegate.initialiseLoops(stepLabel, loopName);
    }

    @Override
    public void incrLoops() {
        delegate.incrLoops();
    }

    @Override
    public void resetLoops() {
        delegate.resetLoops();
    }

    @Override
    public String getStepId() {
        return delegate.getStepId();
    }

    @Override
    public void setStepId(String stepId) {
        delegate.setStepId(stepId);
    }

    @Override
    public TraversalSideEffects getSideEffects() {
        return delegate.getSideEffects();
    }

    @Override
    public void setSideEffects(TraversalSideEffects sideEffects) {
        delegate.setSideEffects(sideEffects);
    }

    @Override
    public Set<String> getTags() {
        return delegate.getTags();
    }

    @Override
    public String toString() {
        return delegate.toString();
    }
}
