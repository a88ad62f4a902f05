package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.language.VertexPropertyIds;
import io.stratagraph.transaction.ElementIds;
import io.stratagraph.transaction.GraphTransaction;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.commons.configuration2.BaseConfiguration;
import org.apache.commons.configuration2.Configuration;
import org.apache.tinkerpop.gremlin.process.computer.GraphComputer;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategies;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.Transaction;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.service.Service;
import org.apache.tinkerpop.gremlin.structure.service.ServiceRegistry;
import org.apache.tinkerpop.gremlin.structure.util.ElementHelper;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;
import org.jspecify.annotations.Nullable;

/** The graph as one attempt of one request sees it. */
public final class TransactionGraph implements Graph {
    private final TransactionBridge bridge;
    private final RandomGenerator random;
    private final TraversalStrategies lookupStrategies;
    private final WorkBudget budget;
    private final ElementCache elements;
    private final AdjacencyCache adjacency;
    private final ElementSearch search;
    private final FormerPropertyIdCheck formerPropertyIdCheck = new FormerPropertyIdCheck();

    /** The vertex ids and keys of the properties that a traverser may hold; null until a traversal has a step that emits properties. */
    private @Nullable Set<Map.Entry<ElementId, String>> usedProperties;

    private int droppedVertexCount;

    /**
     * Creates a graph with empty caches.
     *
     * @param lookupStrategies for the traversals that steps such as {@code mergeV} build internally
     * @param isMutating whether the request has a step that writes
     */
    public TransactionGraph(
            TransactionBridge bridge,
            WorkBudget budget,
            RandomGenerator random,
            TraversalStrategies lookupStrategies,
            boolean isMutating) {
        this.bridge = bridge;
        this.budget = budget;
        this.random = random;
        this.lookupStrategies = lookupStrategies;
        this.elements = new ElementCache(this, bridge);
        this.adjacency = new AdjacencyCache(this, bridge, elements);
        this.search = new ElementSearch(this, bridge, elements, isMutating);
    }

    /** Returns the id that {@code value} is or has, or null if no element can have it. */
    public static @Nullable ElementId tryConvertId(@Nullable Object value) {
        return ElementId.tryConvert(value instanceof Element element ? element.id() : value);
    }

    public TransactionBridge getBridge() {
        return bridge;
    }

    public WorkBudget getBudget() {
        return budget;
    }

    public ElementSearch getSearch() {
        return search;
    }

    ElementCache getElements() {
        return elements;
    }

    /** Declares that the traversal will treat {@code vertices} alike, in this order. */
    public void formPrefetchGroup(List<StoredVertex> vertices) {
        PrefetchGroup prefetchGroup = new PrefetchGroup();
        vertices.forEach(vertex -> vertex.joinPrefetchGroup(prefetchGroup, prefetchGroup.add(vertex.getId())));
    }

    /** Reads the edges that {@code lookups} name, so that each later look-up finds them cached. */
    public void loadEdges(List<EdgeLookup> lookups) {
        for (int start = 0; start < lookups.size(); start += BatchSize.MAX_SIZE) {
            adjacency.loadPairs(lookups.subList(start, Math.min(lookups.size(), start + BatchSize.MAX_SIZE)));
        }
    }

    /** Returns the neighbors or edges of {@code vertex}, as the output of the queries says. */
    @SuppressWarnings("unchecked")
    public <E extends Element> Iterator<E> readAdjacent(Vertex vertex, AdjacencyRequest request) {
        StoredVertex source = attachVertex(vertex);
        if (request.queries().size() == 1) {
            return (Iterator<E>) adjacency.getAdjacent(source, request.queries().getFirst(), request);
        }
        // Both lists open now, so that the second does not include the edges that are added for the results of the
        // first.
        return IteratorUtils.flatMap(
                request.queries().stream()
                        .map(query -> (Iterator<E>) adjacency.getAdjacent(source, query, request))
                        .toList()
                        .iterator(),
                adjacent -> adjacent);
    }

    public long countAdjacent(Vertex vertex, AdjacencyRequest request) {
        StoredVertex source = attachVertex(vertex);
        long count = 0;
        for (AdjacencyQuery query : request.queries()) {
            count += adjacency.countEdges(source, query, request);
        }
        return count;
    }

    /** Returns the transaction's object for {@code vertex}, which may have come from the client. */
    StoredVertex attachVertex(Vertex vertex) {
        return vertex instanceof StoredVertex stored ? stored : elements.getVertex(convertSuppliedId(vertex.id()));
    }

    @Override
    public Vertex addVertex(Object... keyValues) {
        ElementHelper.legalPropertyKeyValueArray(keyValues);
        String label = ElementHelper.getLabelValue(keyValues).orElse(Vertex.DEFAULT_LABEL);
        Optional<ElementId> suppliedId = ElementHelper.getIdValue(keyValues).map(TransactionGraph::convertSuppliedId);
        ElementId id = suppliedId.orElseGet(() -> ElementIds.generateVertexId(random));
        StoredVertex previous = elements.findVertex(id);
        if (previous != null && previous.isRemoved()) {
            // Cached lists name the dropped vertex by an id that is about to be live again.
            adjacency.clear();
        } else if (previous != null && previous.isLoaded() && previous.exists()) {
            throw StratagraphException.constraintViolation("Vertex with id already exists: " + id);
        }
        Map<String, List<PropertyValue>> properties = new LinkedHashMap<>();
        Map<String, Object> values = KeyValues.collectProperties(keyValues);
        values.forEach((key, value) -> properties.put(key, List.of(PropertyValue.of(value))));
        VertexRecord record = new VertexRecord(id, label, properties);
        changeVertex(properties, transaction -> transaction.addVertex(record, suppliedId.isEmpty()));
        bridge.flushIfLarge(values);
        return elements.addVertex(record);
    }

    Edge addEdge(StoredVertex outVertex, String label, Vertex target, Object... keyValues) {
        ElementHelper.validateLabel(label);
        ElementHelper.legalPropertyKeyValueArray(keyValues);
        StoredVertex inVertex = attachVertex(target);
        outVertex.checkNotRemoved();
        inVertex.checkNotRemoved();
        EdgeKey key = ElementHelper.getIdValue(keyValues)
                .map(id -> new EdgeKey(outVertex.getId(), label, inVertex.getId(), convertSuppliedId(id), true))
                .orElseGet(() -> ElementIds.generateEdgeKey(random, outVertex.getId(), label, inVertex.getId()));
        EdgeRecord record = new EdgeRecord(key, KeyValues.collectProperties(keyValues));
        changeEdge(key, transaction -> transaction.addEdge(record));
        bridge.flushIfLarge(record.properties());
        StoredEdge edge = elements.addEdge(record);
        edge.setEndpoints(io.stratagraph.model.graph.Direction.OUT, outVertex, inVertex);
        return edge;
    }

    void changeEdge(EdgeKey key, Consumer<GraphTransaction> write) {
        adjacency.evictEndpoints(key);
        bridge.enqueue(write);
    }

    int getDroppedVertexCount() {
        return droppedVertexCount;
    }

    void dropVertex(ElementId id) {
        droppedVertexCount++;
        adjacency.handleVertexDrop(id);
        changeVertex(Map.of(), transaction -> transaction.dropVertex(id));
    }

    private void changeVertex(Map<String, List<PropertyValue>> writtenProperties, Consumer<GraphTransaction> write) {
        search.handleVertexWrite(writtenProperties);
        bridge.enqueue(write);
    }

    /** Declares that traversers may hold vertex properties, from which a later value of the same key must differ by its id. */
    public void trackPropertyUses() {
        if (usedProperties == null && !bridge.isReadOnly()) {
            usedProperties = new HashSet<>();
        }
    }

    void recordPropertyUse(ElementId vertex, String key) {
        if (usedProperties != null) {
            usedProperties.add(Map.entry(vertex, key));
        }
    }

    boolean isPropertyInUse(ElementId vertex, String key) {
        return usedProperties != null && usedProperties.contains(Map.entry(vertex, key));
    }

    public FormerPropertyIdCheck getFormerPropertyIdCheck() {
        return formerPropertyIdCheck;
    }

    Object generatePropertyId(ElementId vertex) {
        return VertexPropertyIds.generateId(random, vertex);
    }

    private static ElementId convertSuppliedId(Object value) {
        ElementId id = ElementId.tryConvert(value);
        if (id == null) {
            throw StratagraphException.invalidRequest("an id must be a string or a 64-bit integer, not a "
                    + value.getClass().getSimpleName());
        }
        return id;
    }

    @Override
    public Iterator<Vertex> vertices(Object... ids) {
        return ids.length > 0
                ? search.getVertices(Arrays.asList(ids))
                : search.findVertices(VertexQuery.WHOLE, List.of(), null, Integer.MAX_VALUE)
                        .vertices();
    }

    @Override
    public Iterator<Edge> edges(Object... ids) {
        return ids.length > 0 ? search.getEdges(Arrays.asList(ids)) : search.findEdges(VertexQuery.WHOLE);
    }

    @Override
    public GraphTraversalSource traversal() {
        return new GraphTraversalSource(this, lookupStrategies);
    }

    @Override
    public ServiceRegistry getServiceRegistry() {
        ServiceRegistry registry = new ServiceRegistry();
        registry.registerService(new SearchService(search, Service.Type.Start));
        registry.registerService(new DegreeService(this));
        registry.registerService(new ShortestPathService(this, Service.Type.Start));
        return registry;
    }

    @Override
    public Features features() {
        return SupportedFeatures.INSTANCE;
    }

    @Override
    public <C extends GraphComputer> C compute(Class<C> graphComputerClass) {
        throw Graph.Exceptions.graphComputerNotSupported();
    }

    @Override
    public GraphComputer compute() {
        throw Graph.Exceptions.graphComputerNotSupported();
    }

    @Override
    public Transaction tx() {
        throw Graph.Exceptions.transactionsNotSupported();
    }

    @Override
    public Variables variables() {
        throw Graph.Exceptions.variablesNotSupported();
    }

    @Override
    public Configuration configuration() {
        return new BaseConfiguration();
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return "stratagraph";
    }
}
