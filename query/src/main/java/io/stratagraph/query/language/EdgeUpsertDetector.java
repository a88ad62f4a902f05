package io.stratagraph.query.language;

import io.stratagraph.model.value.CanonicalValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes statements that add an edge unless they find it: {@code addE()} is a later branch of {@code coalesce()}, or a read of
 * edges is tested for equality with a value or a step label that the statements also use elsewhere, as they must to describe the new edge.
 */
final class EdgeUpsertDetector {
    private static final Set<String> EDGE_STEPS = Set.of("outE", "inE", "bothE");
    private static final Set<String> TEST_STEPS = Set.of("has", "hasId", "hasValue", "is", "where", "as", "any", "all");
    private static final Set<String> SOURCE_STEPS = Set.of("V", "inject", "constant", "from", "to", "property");

    /** The steps whose last argument is the value, and follows its key. */
    private static final Set<String> KEYED_STEPS = Set.of("has", "property");

    private final List<Object> testedValues = new ArrayList<>();
    private final Map<Object, Integer> useCounts = new HashMap<>();
    private boolean hasReadEdges;
    private boolean addsEdgeAsAlternative;

    private EdgeUpsertDetector() {}

    static boolean containsUpsert(List<Statement> statements) {
        EdgeUpsertDetector detector = new EdgeUpsertDetector();
        statements.forEach(statement -> detector.visitTraversal(statement.bytecode(), false));
        return detector.addsEdgeAsAlternative
                || detector.testedValues.stream().anyMatch(value -> detector.useCounts.getOrDefault(value, 0) > 1);
    }

    private void visitTraversal(Bytecode traversal, boolean isAlternative) {
        for (Bytecode.Instruction step : traversal.getStepInstructions()) {
            String operator = step.getOperator();
            List<@Nullable Object> arguments = Arrays.asList(step.getArguments());
            hasReadEdges |= EDGE_STEPS.contains(operator);
            addsEdgeAsAlternative |= isAlternative && operator.equals("addE");
            if (TEST_STEPS.contains(operator) || SOURCE_STEPS.contains(operator)) {
                List<Object> values = new ArrayList<>();
                if (KEYED_STEPS.contains(operator) && arguments.size() > 1) {
                    collectValues(arguments.get(arguments.size() - 2), arguments.getLast(), values);
                } else {
                    collectValues(null, arguments, values);
                }
                values.forEach(value -> useCounts.merge(value, 1, Integer::sum));
                if (hasReadEdges && TEST_STEPS.contains(operator)) {
                    testedValues.addAll(values);
                }
            }
            for (int index = 0; index < arguments.size(); index++) {
                if (arguments.get(index) instanceof Bytecode child) {
                    visitTraversal(child, isAlternative || (index > 0 && operator.equals("coalesce")));
                }
            }
        }
    }

    /** A boolean often recurs by chance, so it counts only with its {@code key}. Numbers that may be equal count as one. */
    private static void collectValues(@Nullable Object key, @Nullable Object argument, List<Object> values) {
        switch (argument) {
            case ConnectiveP<?> connective -> collectValues(key, connective.getPredicates(), values);
            case P<?> predicate -> {
                if (predicate.getBiPredicate() == Compare.eq || predicate.getBiPredicate() == Contains.within) {
                    collectValues(key, predicate.getValue(), values);
                }
            }
            case Collection<?> items -> items.forEach(item -> collectValues(key, item, values));
            case Map<?, ?> map -> map.forEach((entryKey, value) -> collectValues(entryKey, value, values));
            case Boolean flag -> values.add(Arrays.asList(key, flag));
            case Number number -> values.add(number.doubleValue() + 0.0);
            case Bytecode _ -> {}
            case null -> {}
            default -> values.add(CanonicalValues.canonicalize(argument));
        }
    }
}
