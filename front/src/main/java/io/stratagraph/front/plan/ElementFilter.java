package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;
import static io.stratagraph.front.plan.DeclinedException.declineUnless;

import io.stratagraph.front.query.PropertyFilters;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * A run of {@code has}, {@code hasLabel}, {@code hasId} and {@code hasNot} steps, split into the part that storage
 * evaluates ({@link #labels}, {@link #filters}) and a residual that the front server evaluates.
 */
final class ElementFilter {
    /** Some value of {@code key} satisfies {@code predicate}; with a null predicate, the key has no value. */
    private record KeyTest(String key, @Nullable P<Object> predicate) {}

    /** The accepted labels; empty accepts all. */
    final List<String> labels = new ArrayList<>();

    final List<PropertyFilter> filters = new ArrayList<>();
    final List<P<Object>> idTests = new ArrayList<>();
    private final List<KeyTest> keyTests = new ArrayList<>();

    /** Consumes the run at the position of {@code steps}, which may be empty. */
    static ElementFilter parse(StepCursor steps) {
        ElementFilter filter = new ElementFilter();
        while (isFilterStep(steps.peekName())) {
            filter.addStep(steps.next());
        }
        return filter;
    }

    static boolean isFilterStep(String name) {
        return name.equals("has") || name.equals("hasLabel") || name.equals("hasId") || name.equals("hasNot");
    }

    boolean hasResidual() {
        return !idTests.isEmpty() || !keyTests.isEmpty();
    }

    /** Returns whether testing a vertex takes its record. */
    boolean needsRecord() {
        return !labels.isEmpty() || !filters.isEmpty() || !keyTests.isEmpty();
    }

    boolean isEmpty() {
        return !needsRecord() && idTests.isEmpty();
    }

    /** Returns what to read for the residual and for later steps that need {@code laterKeys}. */
    KeyDemand addResidualKeys(KeyDemand laterKeys) {
        return keyTests.isEmpty()
                ? laterKeys
                : laterKeys.addKeys(keyTests.stream().map(KeyTest::key).toList());
    }

    boolean testId(Object id) {
        for (P<Object> predicate : idTests) {
            if (!ValueSteps.testPredicate(predicate, id)) {
                return false;
            }
        }
        return true;
    }

    /** Evaluates the residual key tests on {@code vertex}. */
    boolean testKeys(VertexRecord vertex) {
        for (KeyTest test : keyTests) {
            if (!testValues(
                    test,
                    vertex.getValues(test.key).stream()
                            .map(PropertyValue::value)
                            .toList())) {
                return false;
            }
        }
        return true;
    }

    /** Evaluates the whole run on {@code edge}. */
    boolean testEdge(EdgeRecord edge) {
        if ((!labels.isEmpty() && !labels.contains(edge.key().label()))
                || !filters.stream().allMatch(filter -> filter.test(edge))
                || !(idTests.isEmpty() || testId(edge.key().toClientId()))) {
            return false;
        }
        for (KeyTest test : keyTests) {
            Object value = edge.properties().get(test.key);
            if (!testValues(test, value == null ? List.of() : List.of(value))) {
                return false;
            }
        }
        return true;
    }

    /** Restricts the labels to {@code accepted}, unless that is empty. */
    void restrictLabels(List<String> accepted) {
        if (labels.isEmpty()) {
            labels.addAll(accepted);
        } else if (!accepted.isEmpty()) {
            labels.retainAll(accepted);
            declineUnless(!labels.isEmpty(), "No label satisfies all label filters");
        }
    }

    private static boolean testValues(KeyTest test, List<Object> values) {
        P<Object> predicate = test.predicate;
        return predicate == null
                ? values.isEmpty()
                : values.stream().anyMatch(value -> ValueSteps.testPredicate(predicate, value));
    }

    private void addStep(Instruction step) {
        Object[] arguments = step.getArguments();
        declineUnless(arguments.length > 0, "A filter step has no argument");
        switch (step.getOperator()) {
            case "hasLabel" -> addLabelTest(arguments);
            case "hasId" -> addIdTest(arguments);
            case "hasNot" -> keyTests.add(new KeyTest(StepCursor.toKey(StepCursor.getOnlyArgument(step)), null));
            default -> addHas(arguments);
        }
    }

    private void addHas(Object[] arguments) {
        declineUnless(arguments.length <= 3, "has() has too many arguments");
        if (arguments.length == 1) {
            filters.add(PropertyFilter.of(StepCursor.toKey(arguments[0]), Operator.EXISTS, true));
            return;
        }
        if (arguments.length == 3) {
            restrictLabels(List.of(castOrDecline(arguments[0], String.class)));
        }
        Object subject = arguments[arguments.length - 2];
        Object test = arguments[arguments.length - 1];
        if (arguments.length == 2 && subject == T.label) {
            addLabelTest(new Object[] {test});
        } else if (arguments.length == 2 && subject == T.id) {
            declineUnless(!(test instanceof Collection), "has(T.id) has a collection operand");
            addIdTest(new Object[] {test});
        } else {
            String key = StepCursor.toKey(subject);
            PropertyFilter filter = PropertyFilters.tryTranslate(key, test);
            if (filter == null) {
                keyTests.add(new KeyTest(key, ValueSteps.toPredicate(test)));
            } else {
                filters.add(filter);
            }
        }
    }

    private void addLabelTest(Object[] arguments) {
        List<?> accepted = arguments.length == 1 && arguments[0] instanceof P<?> predicate
                ? castOrDecline(PropertyFilters.tryEnumerate(predicate), List.class)
                : Arrays.asList(arguments);
        declineUnless(!accepted.isEmpty(), "A label filter accepts no label");
        restrictLabels(StepCursor.toKeys(accepted.toArray()));
    }

    private void addIdTest(Object[] arguments) {
        if (arguments.length == 1 && arguments[0] instanceof P<?> predicate) {
            idTests.add(ValueSteps.toPredicate(predicate));
            return;
        }
        List<Object> ids = new ArrayList<>();
        for (Object id : StepCursor.unrollArguments(arguments)) {
            declineUnless(id instanceof String || id instanceof Number, "An id is neither a string nor a number");
            ids.add(id);
        }
        declineUnless(!ids.isEmpty(), "hasId() has no id");
        idTests.add(ids.size() == 1 ? P.eq(ids.getFirst()) : P.within(ids));
    }
}
