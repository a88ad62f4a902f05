package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.semantics.Steps;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ConstantTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.Grouping;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.SampleGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.FastNoSuchElementException;

/**
 * Passes a uniform sample of its input, in the input's order, to TinkerPop's {@code sample(n)}, which holds all of its own input.
 * A uniform sample of a uniform sample is uniform.
 */
final class ReservoirStep<S> extends AbstractStep<S, S> {
    /** A smaller input passes unchanged, so a seeded sample of it equals TinkerPop's. */
    private static final int MIN_CAPACITY = 1024;

    /** One unit of a traverser's bulk. The units with the lowest random {@code rank} are selected. */
    private record Unit<S>(Traverser.Admin<S> traverser, long inputIndex, double rank) {}

    private final int capacity;

    /** A copy of the sample's generator, which {@code SeedStrategy} may have seeded. */
    private final Random random;

    /** By traverser. A traverser stays whole, because merging its copies would combine its sack with itself. */
    private Iterator<List<Unit<S>>> selectedUnits = Collections.emptyIterator();

    private ReservoirStep(SampleGlobalStep<?> sample) {
        super(sample.getTraversal());
        capacity =
                Math.max(MIN_CAPACITY, (Integer) Objects.requireNonNull(Steps.readArgument(sample, "amountToSample")));
        random = SerializationUtils.clone((Random) Objects.requireNonNull(Steps.readArgument(sample, "random")));
    }

    /** Skips a weighted sample, and that of a group's value, whose first steps see one member of the group at a time. */
    static void insertInto(Traversal.Admin<?, ?> traversal) {
        if (traversal.getParent() instanceof Grouping) {
            return;
        }
        for (int index = traversal.getSteps().size() - 1; index >= 0; index--) {
            if (traversal.getSteps().get(index) instanceof SampleGlobalStep<?> sample
                    && sample.getLocalChildren().getFirst() instanceof ConstantTraversal) {
                traversal.addStep(index, new ReservoirStep<>(sample));
            }
        }
    }

    @Override
    protected Traverser.Admin<S> processNextStart() {
        if (!selectedUnits.hasNext()) {
            selectedUnits = selectUnits();
        }
        if (!selectedUnits.hasNext()) {
            throw FastNoSuchElementException.instance();
        }
        List<Unit<S>> units = selectedUnits.next();
        Traverser.Admin<S> traverser = units.getFirst().traverser;
        traverser.setBulk(units.size());
        return traverser;
    }

    private Iterator<List<Unit<S>>> selectUnits() {
        PriorityQueue<Unit<S>> units = new PriorityQueue<>(
                Comparator.<Unit<S>>comparingDouble(Unit::rank).reversed());
        for (long inputIndex = 0; starts.hasNext(); inputIndex++) {
            Traverser.Admin<S> traverser = starts.next();
            double rank = 0;
            for (long remainingBulk = traverser.bulk(); remainingBulk > 0; remainingBulk--) {
                // The next lowest of remainingBulk exponential variables.
                rank += random.nextExponential() / remainingBulk;
                if (units.size() == capacity) {
                    if (rank >= units.element().rank) {
                        break;
                    }
                    units.remove();
                }
                units.add(new Unit<>(traverser, inputIndex, rank));
            }
        }
        return units.stream()
                .collect(Collectors.groupingBy(Unit::inputIndex, TreeMap::new, Collectors.toList()))
                .values()
                .iterator();
    }

    @Override
    public void reset() {
        super.reset();
        selectedUnits = Collections.emptyIterator();
    }
}
