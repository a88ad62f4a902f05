package io.stratagraph.query.fallback.semantics;

import org.apache.tinkerpop.gremlin.process.traversal.Traversal;

/** Gives a traversal the equality, order and arithmetic of {@code model.value}, which the executor and storage use. */
public final class ValueSemantics {
    private ValueSemantics() {}

    /**
     * Converts the predicates that TinkerPop built from plain values, as in {@code has(key, value)}. It must precede
     * pushdown, which retains the conditions that it finds.
     */
    public static void correctPredicates(Traversal.Admin<?, ?> root) {
        Steps.forEachStep(root, EqualityRewriter::rewritePredicates);
    }

    /** Replaces and inserts steps. It must follow pushdown, which recognizes sequences of TinkerPop's steps. */
    public static void correctSteps(Traversal.Admin<?, ?> root) {
        OverflowGuards.insertInto(root);
        Steps.forEachStep(root, PerInputStep::rewriteStep);
        Steps.forEachStep(root, EqualityRewriter::rewriteStep);
        Steps.forEachStep(root, ConversionRewriter::rewriteStep);
        Steps.forEachStep(root, ReductionRewriter::rewriteStep);
        Steps.forEachStep(root, TextRewriter::rewriteStep);
        Steps.forEachStep(root, ItemRewriter::rewriteStep);
        Steps.forEachStep(root, HistoryRewriter::rewriteStep);
        Steps.forEachStep(root, EndpointRewriter::rewriteStep);
        Steps.forEachStep(root, MatchRewriter::rewriteStep);
        PathTraverserGenerator.installInto(root);
    }
}
