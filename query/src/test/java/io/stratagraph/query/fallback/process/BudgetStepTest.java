package io.stratagraph.query.fallback.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.query.fallback.structure.MemoryMeter;
import io.stratagraph.query.fallback.structure.WorkBudget;
import io.stratagraph.query.fallback.structure.WorkThrottle;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.AbstractStep;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.junit.jupiter.api.Test;

class BudgetStepTest {
    private int pollCount;

    @Test
    void endsTheInputOfAChainOnce() {
        GraphTraversal<?, ?> traversal = EmptyGraph.instance().traversal().inject(1);
        traversal.asAdmin().addStep(new AbstractStep<Object, Object>(traversal.asAdmin()) {
            @Override
            protected Traverser.Admin<Object> processNextStart() {
                pollCount++;
                return starts.next();
            }
        });
        for (int index = 0; index < 50; index++) {
            traversal.fold().unfold();
        }

        assertThat(runTraversal(traversal.asAdmin())).hasToString("[1]");
        assertThat(pollCount).isEqualTo(2);
    }

    @Test
    void takesFurtherInputInAChild() {
        GraphTraversal<?, ?> traversal = EmptyGraph.instance()
                .traversal()
                .inject(List.of(1, 2), List.of(3))
                .union(__.unfold());

        assertThat(runTraversal(traversal.asAdmin())).hasToString("[1, 2, 3]");
    }

    private static List<?> runTraversal(Traversal.Admin<?, ?> root) {
        try (WorkThrottle.Permit permit = new WorkThrottle().createPermit(() -> {})) {
            WorkBudget budget = new WorkBudget(permit, new MemoryMeter(_ -> {}, _ -> true));
            TraversalHelper.applyTraversalRecursively(traversal -> BudgetStep.insertInto(traversal, budget), root);
            return root.toList();
        }
    }
}
