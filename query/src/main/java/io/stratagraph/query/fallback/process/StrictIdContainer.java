package io.stratagraph.query.fallback.process;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.fallback.structure.StoredVertexProperty;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * A {@code hasId()} for which {@code '1'} and {@code 1} are different ids, as they are for {@code V()}.
 *
 * <p>The derived id of a vertex property is unique only within its vertex. An operand that turns out to name properties of two
 * vertices fails the request, which then writes nothing.
 */
final class StrictIdContainer extends HasContainer {
    /** The vertex at which each operand has matched a property with a derived id. */
    private final HashMap<Object, Object> vertexIdsByOperand = new HashMap<>();

    /** Null until the first vertex property is tested. */
    private @Nullable HashSet<Object> operands;

    StrictIdContainer(P<?> predicate) {
        super(T.id.getAccessor(), predicate);
    }

    @Override
    protected boolean testId(Element element) {
        if (element instanceof StoredVertexProperty<?> property
                && isOperand(property.id())
                && property.hasDerivedId()) {
            Object vertexId = property.element().id();
            Object firstVertexId = vertexIdsByOperand.computeIfAbsent(property.id(), _ -> vertexId);
            if (!firstVertexId.equals(vertexId)) {
                throw StratagraphException.invalidRequest(
                        "hasId(%s) is ambiguous: two vertices have a property with that id; start at the one vertex that you mean"
                                .formatted(property.id()));
            }
        }
        return super.testId(element);
    }

    @Override
    protected boolean testIdAsString(Element element) {
        return testId(element);
    }

    private boolean isOperand(Object id) {
        if (operands == null) {
            operands = new HashSet<>();
            addOperands(getPredicate(), operands);
        }
        return operands.contains(id);
    }

    private static void addOperands(@Nullable Object operand, Set<Object> target) {
        switch (operand) {
            case ConnectiveP<?> connective -> addOperands(connective.getPredicates(), target);
            case NotP<?> negation -> addOperands(negation.negate(), target);
            case P<?> predicate -> addOperands(predicate.getValue(), target);
            case Collection<?> items -> items.forEach(item -> addOperands(item, target));
            case Number number -> target.add(number.longValue());
            case null, default -> {}
        }
    }
}
