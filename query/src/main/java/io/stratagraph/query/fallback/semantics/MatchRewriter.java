package io.stratagraph.query.fallback.semantics;

import io.stratagraph.query.language.EmptySelections;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ConstantTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeElementStep;

/** Makes {@code mergeV} and {@code mergeE} refuse a computed match that is {@linkplain EmptySelections empty}. */
final class MatchRewriter {
    private static final String MATCH_FIELD = "mergeTraversal";

    private MatchRewriter() {}

    static void rewriteStep(Step<?, ?> step) {
        if (step instanceof MergeElementStep
                && Steps.readArgument(step, MATCH_FIELD) instanceof Traversal.Admin<?, ?> match
                && !(match instanceof ConstantTraversal)) {
            Steps.writeField(step, MATCH_FIELD, MappedModulator.addCheck(match, EmptySelections::checkComputedMatch));
        }
    }
}
