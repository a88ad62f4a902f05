package io.stratagraph.query.fallback.process;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Spliterator;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.util.TraverserSet;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;
import org.jspecify.annotations.Nullable;

/** A buffer of a step that keeps equal traversers apart, where TinkerPop's moves each forward to its first duplicate. */
@SuppressWarnings("serial")
final class TraverserSequence<S> extends TraverserSet<S> {
    private final Deque<Traverser.Admin<S>> traversers = new ArrayDeque<>();

    @Override
    public boolean add(Traverser.Admin<S> traverser) {
        return traversers.add(traverser);
    }

    @Override
    public Traverser.Admin<S> remove() {
        if (traversers.isEmpty()) {
            throw FastNoSuchElementException.instance();
        }
        return traversers.remove();
    }

    @Override
    public Traverser.@Nullable Admin<S> poll() {
        return traversers.poll();
    }

    @Override
    public Traverser.@Nullable Admin<S> peek() {
        return traversers.peek();
    }

    @Override
    public Iterator<Traverser.Admin<S>> iterator() {
        return traversers.iterator();
    }

    @Override
    public Spliterator<Traverser.Admin<S>> spliterator() {
        return traversers.spliterator();
    }

    @Override
    public int size() {
        return traversers.size();
    }

    @Override
    public boolean isEmpty() {
        return traversers.isEmpty();
    }

    @Override
    public void clear() {
        traversers.clear();
    }

    @Override
    public void sort(Comparator<Traverser<S>> comparator) {
        reorderTraversers(list -> list.sort(comparator));
    }

    @Override
    public void shuffle(Random random) {
        reorderTraversers(list -> Collections.shuffle(list, random));
    }

    private void reorderTraversers(Consumer<List<Traverser.Admin<S>>> action) {
        List<Traverser.Admin<S>> list = new ArrayList<>(traversers);
        action.accept(list);
        traversers.clear();
        traversers.addAll(list);
    }
}
