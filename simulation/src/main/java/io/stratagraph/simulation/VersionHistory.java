package io.stratagraph.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The versions of an immutable value from the last durable one to the current one. A crash keeps any one of them.
 *
 * <p>Invariant: {@code versions} is never empty, and its first element has the number {@code durableNumber}.
 */
final class VersionHistory<T> {
    private final List<T> versions = new ArrayList<>();
    private long durableNumber;

    VersionHistory(T initial) {
        versions.add(initial);
    }

    T getCurrent() {
        return versions.getLast();
    }

    T getDurable() {
        return versions.getFirst();
    }

    long getCurrentNumber() {
        return durableNumber + versions.size() - 1;
    }

    void add(T version) {
        versions.add(version);
    }

    void markDurable(long number) {
        if (number > durableNumber) {
            versions.subList(0, (int) (number - durableNumber)).clear();
            durableNumber = number;
        }
    }

    /** Keeps the durable version in half of all cases, and otherwise a random one. */
    void loseRandomSuffix(RandomGenerator random) {
        T survivor = versions.get(random.nextBoolean() ? 0 : random.nextInt(versions.size()));
        versions.clear();
        versions.add(survivor);
    }
}
