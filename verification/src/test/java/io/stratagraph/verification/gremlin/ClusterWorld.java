package io.stratagraph.verification.gremlin;

import static org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource.traversal;

import io.cucumber.core.backend.ObjectFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.tinkerpop.gremlin.LoadGraphWith.GraphData;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.remote.DriverRemoteConnection;
import org.apache.tinkerpop.gremlin.features.StepDefinition;
import org.apache.tinkerpop.gremlin.features.World;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.structure.io.graphson.GraphSONReader;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerFactory;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerGraph;
import org.apache.tinkerpop.gremlin.util.iterator.IteratorUtils;

/** Gives the Gherkin scenarios a cluster through the stock driver, and reloads it when they ask for another graph. */
public final class ClusterWorld implements World {
    private static final int ELEMENTS_PER_REQUEST = 100;

    /** Cucumber creates the factory by reflection, so it cannot be handed the world. */
    private static ClusterWorld current;

    private final Client client;
    private GraphData loadedGraph;

    private ClusterWorld(Client client) {
        this.client = client;
    }

    static void install(Client client) {
        current = new ClusterWorld(client);
    }

    @Override
    public GraphTraversalSource getGraphTraversalSource(GraphData graphData) {
        GraphTraversalSource g = traversal().with(DriverRemoteConnection.using(client, "g"));
        // Scenarios write only to the empty graph, which is null here.
        if (graphData == null || graphData != loadedGraph) {
            loadedGraph = null;
            g.V().drop().iterate();
            if (graphData != null) {
                copyGraph(createGraph(graphData), g);
            }
            loadedGraph = graphData;
        }
        return g;
    }

    private static Graph createGraph(GraphData graphData) {
        return switch (graphData) {
            case CLASSIC -> TinkerFactory.createClassic();
            case MODERN -> TinkerFactory.createModern();
            case CREW -> TinkerFactory.createTheCrew();
            case SINK -> TinkerFactory.createKitchenSink();
            case GRATEFUL -> readGratefulDead();
        };
    }

    /** TinkerFactory reads this graph with Kryo, which does not work on this JDK. */
    private static Graph readGratefulDead() {
        Graph graph = TinkerGraph.open();
        try (InputStream input = GraphSONReader.class.getResourceAsStream("grateful-dead-v3.json")) {
            GraphSONReader.build().create().readGraph(input, graph);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return graph;
    }

    private static void copyGraph(Graph source, GraphTraversalSource target) {
        List<Element> elements = new ArrayList<>(IteratorUtils.list(source.vertices()));
        source.edges().forEachRemaining(elements::add);
        for (int start = 0; start < elements.size(); start += ELEMENTS_PER_REQUEST) {
            GraphTraversal<?, ?> batch = target.inject(0);
            for (Element element : elements.subList(start, Math.min(elements.size(), start + ELEMENTS_PER_REQUEST))) {
                batch.sideEffect(element instanceof Edge edge ? createEdge(edge) : createVertex((Vertex) element));
            }
            batch.iterate();
        }
    }

    private static GraphTraversal<?, ?> createVertex(Vertex vertex) {
        GraphTraversal<?, Vertex> creation = __.addV(vertex.label()).property(T.id, vertex.id());
        vertex.properties().forEachRemaining(property -> {
            List<Object> metaProperties = new ArrayList<>(List.of(T.id, property.id()));
            property.properties().forEachRemaining(meta -> metaProperties.addAll(List.of(meta.key(), meta.value())));
            creation.property(
                    VertexProperty.Cardinality.list, property.key(), property.value(), metaProperties.toArray());
        });
        return creation;
    }

    private static GraphTraversal<?, ?> createEdge(Edge edge) {
        GraphTraversal<?, Edge> creation = __.V(edge.outVertex().id())
                .addE(edge.label())
                .to(__.V(edge.inVertex().id()))
                .property(T.id, edge.id());
        edge.properties().forEachRemaining(property -> creation.property(property.key(), property.value()));
        return creation;
    }

    @Override
    public String convertIdToScript(Object id, Class<? extends Element> type) {
        return id instanceof String ? "\"" + id + "\"" : id + "L";
    }

    /** Every error message starts with its error class, and the driver wraps it in further exceptions. */
    @Override
    public boolean handleErrorMessageAssertion(String comparison, String expectedMessage, Throwable error) {
        String message = String.valueOf(ExceptionUtils.getRootCause(error).getMessage());
        return comparison.equals("starting")
                && message.toLowerCase(Locale.ROOT)
                        .startsWith(("INVALID_REQUEST: " + expectedMessage).toLowerCase(Locale.ROOT));
    }

    /** Creates TinkerPop's step definitions for each scenario. */
    public static final class Factory implements ObjectFactory {
        private StepDefinition steps;

        @Override
        public void start() {
            steps = new StepDefinition(current);
        }

        @Override
        public void stop() {}

        @Override
        public boolean addClass(Class<?> glueClass) {
            return true;
        }

        @Override
        public <G> G getInstance(Class<G> glueClass) {
            return glueClass.cast(steps);
        }
    }
}
