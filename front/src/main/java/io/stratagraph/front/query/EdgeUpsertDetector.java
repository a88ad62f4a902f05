package io.stratagraph.front.query;

import io.stratagraph.model.value.CanonicalValues;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes statements that add an edge unless they find it: {@code addE()} is a later branch of {@code coalesce()}, or is given a
 * value or a step label that an earlier read of edges tests for equality.
 */
final class EdgeUpsertDetector {
    private static final Set<String> EDGE_STEPS = Set.of("outE", "inE", "bothE");
    private static final Set<String> TEST_STEPS = Set.of("has", "hasId", "is", "where", "as");

    private final Set<Object> testedValues = new HashSet<>();
    private final Set<Object> writtenValues = new HashSet<>();
    private boolean hasReadEdges;
    private boolean addsEdgeAsAlternative;

    private EdgeUpsertDetector() {}

    static boolean containsUpsert(List<Statement> statements) {
        EdgeUpsertDetector detector = new EdgeUpsertDetector();
        statements.forEach(statement -> detector.visitTraversal(statement.bytecode(), false, false));
        return detector.addsEdgeAsAlternative || !Collections.disjoint(detector.testedValues, detector.writtenValues);
    }

    /** {@code describesEdge} holds inside the arguments of {@code addE()} and of the steps that follow it. */
    private void visitTraversal(Bytecode traversal, boolean isAlternative, boolean describesEdge) {
        boolean followsAddition = describesEdge;
        for (Bytecode.Instruction step : traversal.getStepInstructions()) {
            String operator = step.getOperator();
            List<@Nullable Object> arguments = Arrays.asList(step.getArguments());
            hasReadEdges |= EDGE_STEPS.contains(operator);
            if (operator.equals("addE")) {
                followsAddition = true;
                addsEdgeAsAlternative |= isAlternative;
            } else if (!arguments.isEmpty() && followsAddition) {
                collectValues(operator.equals("V") ? arguments : arguments.getLast(), writtenValues);
            } else if (!arguments.isEmpty() && hasReadEdges && TEST_STEPS.contains(operator)) {
                collectValues(arguments.getLast(), testedValues);
            }
            for (int index = 0; index < arguments.size(); index++) {
                if (arguments.get(index) instanceof Bytecode child) {
                    visitTraversal(child, isAlternative || (index > 0 && operator.equals("coalesce")), followsAddition);
                }
            }
        }
    }

    /** A boolean identifies no edge, and often recurs by chance. */
    private static void collectValues(@Nullable Object argument, Set<Object> values) {
        switch (argument) {
            case P<?> predicate -> {
                if (predicate.getBiPredicate() == Compare.eq || predicate.getBiPredicate() == Contains.within) {
                    collectValues(predicate.getValue(), values);
                }
            }
            case Collection<?> items -> items.forEach(item -> collectValues(item, values));
            case Bytecode _, Boolean _ -> {}
            case null -> {}
            default -> values.add(CanonicalValues.canonicalize(argument));
        }
    }
}
