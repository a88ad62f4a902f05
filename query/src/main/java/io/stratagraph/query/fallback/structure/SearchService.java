package io.stratagraph.query.fallback.structure;

import java.lang.reflect.Type;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.ProfileStep;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.service.Service;
import org.apache.tinkerpop.gremlin.structure.util.CloseableIterator;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;

/** {@code call('search', parameters)}: searches an {@code ip} or {@code text} index. */
@SuppressWarnings("rawtypes") // TinkerPop's service interfaces take raw maps.
record SearchService(ElementSearch search, Service.Type type)
        implements Service<Object, Vertex>, Service.ServiceFactory<Object, Vertex> {

    @Override
    public String getName() {
        return "search";
    }

    @Override
    public Set<Type> getSupportedTypes() {
        return Set.of(Type.Start, Type.Streaming);
    }

    @Override
    public Map describeParams() {
        return Map.of(
                "label", "The vertex label of the index",
                "property", "The property of the index",
                "cidr", "For an ip index: an address range such as 192.0.2.0/25",
                "words", "For a text index: words that must all occur",
                "prefix", "For a text index: the start of a word",
                "fuzzy", "For a text index: a word that may be misspelled");
    }

    @Override
    public Service<Object, Vertex> createService(boolean isStart, Map parameters) {
        return new SearchService(search, isStart ? Type.Start : Type.Streaming);
    }

    @Override
    public Type getType() {
        return type;
    }

    @Override
    public CloseableIterator<Vertex> execute(ServiceCallContext context, Map parameters) {
        Step<?, ?> consumer = context.getStep().getNextStep();
        while (consumer instanceof PassThroughStep || consumer instanceof ProfileStep) {
            consumer = consumer.getNextStep();
        }
        long high = consumer instanceof RangeGlobalStepContract<?> range ? range.getHighRange() : -1;
        // A range step pulls one traverser past its end.
        int expectedCount = high < 0 || high >= Integer.MAX_VALUE ? Integer.MAX_VALUE : (int) high + 1;
        Iterator<Vertex> hits = search.searchTerms(parameters, expectedCount);
        GraphTraversalSource filtered = GraphFilters.findFilteredSource(context);
        return CloseableIterator.of(
                filtered == null
                        ? hits
                        : IteratorUtils.filter(hits, hit -> filtered.V(hit).hasNext()));
    }

    @Override
    public CloseableIterator<Vertex> execute(
            ServiceCallContext context, Traverser.Admin<Object> input, Map parameters) {
        return execute(context, parameters);
    }

    @Override
    public void close() {}
}
