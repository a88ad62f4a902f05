package io.stratagraph.query.fallback.process;

import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.T;

/**
 * A {@code hasId()} for which {@code '1'} and {@code 1} are different ids, as they are for {@code V()}.
 */
final class StrictIdContainer extends HasContainer {
    StrictIdContainer(P<?> predicate) {
        super(T.id.getAccessor(), predicate);
    }

    @Override
    protected boolean testIdAsString(Element element) {
        return testId(element);
    }
}
