package io.stratagraph.client.components;

import java.util.concurrent.atomic.AtomicIntegerArray;

/** A lock-free union-find structure with path halving. Invariant: {@code parents[element] <= element}, so there is no cycle. */
final class DisjointSets {
    private final AtomicIntegerArray parents;

    DisjointSets(int elementCount) {
        parents = new AtomicIntegerArray(elementCount);
        for (int element = 0; element < elementCount; element++) {
            parents.setPlain(element, element);
        }
    }

    int findRoot(int element) {
        int current = element;
        for (int parent = parents.get(current); parent != current; parent = parents.get(current)) {
            int grandparent = parents.get(parent);
            if (grandparent != parent) {
                parents.compareAndSet(current, parent, grandparent);
            }
            current = grandparent;
        }
        return current;
    }

    void uniteSets(int left, int right) {
        int lowerRoot;
        int higherRoot;
        do {
            int leftRoot = findRoot(left);
            int rightRoot = findRoot(right);
            lowerRoot = Math.min(leftRoot, rightRoot);
            higherRoot = Math.max(leftRoot, rightRoot);
        } while (lowerRoot != higherRoot && !parents.compareAndSet(higherRoot, higherRoot, lowerRoot));
    }
}
