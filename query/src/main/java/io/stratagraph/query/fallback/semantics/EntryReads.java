package io.stratagraph.query.fallback.semantics;

import io.stratagraph.query.language.SuspectMap;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.AbstractLambdaTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ColumnTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.ByModulating;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.DedupLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.FoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.IndexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.RangeLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SampleLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.TailLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.TraversalMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.UnfoldStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.SackValueStep;
import org.jspecify.annotations.Nullable;

/** Finds the steps and modulators that read all entries of a map, and so miss every key that a {@link SuspectMap} has lost. */
final class EntryReads {
    private EntryReads() {}

    static void recordMisses(Step<?, ?> step) {
        if (step instanceof SackValueStep<?, ?, ?> sack) {
            MappedModulator.wrapModulators(sack, EntryReads::recordMiss);
        } else if (readsEntries(Steps.getOriginalStep(step))) {
            Steps.adaptInput(step, "recordMissedKeys", input -> {
                recordMiss(input.get());
                return input;
            });
        }
        if (step instanceof ByModulating && step instanceof TraversalParent parent) {
            for (Traversal.Admin<Object, Object> modulator : List.copyOf(parent.<Object, Object>getLocalChildren())) {
                if (selectsColumn(modulator)) {
                    parent.replaceLocalChild(modulator, new RecordingModulator(modulator));
                }
            }
        }
    }

    private static boolean readsEntries(Step<?, ?> step) {
        return switch (step) {
            case UnfoldStep<?, ?> _, IndexStep<?, ?> _, OrderLocalStep<?, ?> _, DedupLocalStep<?, ?> _ -> true;
            case RangeLocalStep<?> _, TailLocalStep<?> _, SampleLocalStep<?> _ -> true;
            case FoldStep<?, ?> fold -> !fold.isListFold();
            case TraversalMapStep<?, ?> map ->
                selectsColumn(map.getLocalChildren().getFirst());
            default -> false;
        };
    }

    private static boolean selectsColumn(Traversal.Admin<?, ?> modulator) {
        return modulator instanceof MappedModulator mapped
                ? selectsColumn(mapped.getBypassTraversal())
                : modulator instanceof ColumnTraversal;
    }

    private static <T extends @Nullable Object> T recordMiss(T value) {
        if (value instanceof SuspectMap map) {
            map.recordMissedKey();
        }
        return value;
    }

    private static final class RecordingModulator extends AbstractLambdaTraversal<Object, Object> {
        RecordingModulator(Traversal.Admin<Object, Object> modulator) {
            this.bypassTraversal = modulator;
        }

        @Override
        public void addStart(Traverser.Admin<Object> start) {
            recordMiss(start.get());
            super.addStart(start);
        }

        @Override
        public String toString() {
            return bypassTraversal.toString();
        }
    }
}
