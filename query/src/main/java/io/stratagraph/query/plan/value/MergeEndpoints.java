package io.stratagraph.query.plan.value;

import io.stratagraph.model.ElementId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** The rules for the result of {@code option(outV)} or {@code option(inV)}, which is a vertex, an id, or a map to search by. */
public final class MergeEndpoints {
    private MergeEndpoints() {}

    /**
     * Returns {@code endpoint} with the keys {@code ~id} and {@code ~label} as their tokens. Refuses an empty map, and an entry that a search would ignore,
     * because the edge would then join an arbitrary vertex.
     */
    public static Map<?, ?> createSearch(Map<?, ?> endpoint) {
        if (endpoint.isEmpty()) {
            throw new EvaluationException(
                    "A map that is an endpoint of mergeE() is empty, and would select an arbitrary vertex");
        }
        Map<@Nullable Object, @Nullable Object> search = LinkedHashMap.newLinkedHashMap(endpoint.size());
        endpoint.forEach((name, value) -> {
            Object key = T.id.getAccessor().equals(name)
                    ? T.id
                    : T.label.getAccessor().equals(name) ? T.label : name;
            boolean isRepeated = search.containsKey(key);
            search.put(key, value);
            if (isRepeated
                    || !((key instanceof String text && !Graph.Hidden.isHidden(text))
                            || (key == T.id && findId(search) != null)
                            || (key == T.label && value instanceof String))) {
                throw new EvaluationException(
                        "A map that is an endpoint of mergeE() takes only property keys, one id as T.id and a string as T.label: key="
                                + name);
            }
        });
        return search;
    }

    public static @Nullable ElementId findId(Map<?, ?> search) {
        Object id = search.get(T.id);
        return ElementId.tryConvert(id instanceof Element element ? element.id() : id);
    }

    /** The Gherkin suite specifies the message. */
    public static EvaluationException createUnresolvedError() {
        return new EvaluationException("Vertex id could not be resolved from mergeE");
    }
}
