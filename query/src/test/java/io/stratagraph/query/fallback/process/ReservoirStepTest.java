package io.stratagraph.query.fallback.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.Seedable;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.Test;

class ReservoirStepTest {
    /** Half of the input is one traverser of -1 with a bulk, and the other half is distinct. */
    @Test
    void samplesUniformlyByBulkAndPosition() {
        List<Integer> input = IntStream.range(-20_000, 20_000)
                .map(value -> Math.max(-1, value))
                .boxed()
                .toList();
        GraphTraversal<?, Integer> traversal = EmptyGraph.instance()
                .traversal()
                .inject(input)
                .<Integer>unfold()
                .barrier()
                .sample(4_000);
        ((Seedable) traversal.asAdmin().getEndStep()).resetSeed(1);
        ReservoirStep.insertInto(traversal.asAdmin());

        List<Integer> sample = traversal.toList();

        assertThat(traversal.asAdmin().getEndStep().getPreviousStep()).isInstanceOf(ReservoirStep.class);
        assertThat(sample).hasSize(4_000);
        assertThat(sample).filteredOn(value -> value < 0).hasSizeBetween(1_850, 2_150);
        assertThat(sample)
                .filteredOn(value -> value >= 10_000)
                .doesNotHaveDuplicates()
                .hasSizeBetween(880, 1_120);
    }
}
