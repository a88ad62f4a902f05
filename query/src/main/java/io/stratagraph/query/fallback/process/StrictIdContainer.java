package io.stratagraph.query.fallback.process;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.fallback.structure.StoredVertexProperty;
import java.util.Collection;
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
 * <p>An operand that is the id which a tested vertex property had in release 0.3.0 fails the request, which then writes nothing.
 * It would match no property, so that a negated test would pass the one that the client means to exclude.
 */
final class StrictIdContainer extends HasContainer {
    /** Null until the first vertex property is tested. */
    private @Nullable HashSet<Long> numericOperands;

    StrictIdContainer(P<?> predicate) {
        super(T.id.getAccessor(), predicate);
    }

    @Override
    protected boolean testId(Element element) {
        if (element instanceof StoredVertexProperty<?> property) {
            refuseHashedId(property);
        }
        return super.testId(element);
    }

    @Override
    protected boolean testIdAsString(Element element) {
        return testId(element);
    }

    private void refuseHashedId(StoredVertexProperty<?> property) {
        if (numericOperands == null) {
            numericOperands = new HashSet<>();
            addOperands(getPredicate(), numericOperands);
        }
        if (!numericOperands.isEmpty() && numericOperands.contains(property.findHashedId())) {
            throw StratagraphException.invalidRequest(
                    "hasId(%d) has the id that a vertex property had before release 0.4.0; read the id of that property again"
                            .formatted(property.findHashedId()));
        }
    }

    private static void addOperands(@Nullable Object operand, Set<Long> target) {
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
