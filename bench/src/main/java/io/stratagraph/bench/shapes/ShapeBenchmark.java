package io.stratagraph.bench.shapes;

import io.stratagraph.runtime.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.tinkerpop.gremlin.driver.Channelizer;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.ResultSet;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;

/** Measures the median latency of each shape for one sequential stock driver. Needs an empty graph, and leaves one. */
public final class ShapeBenchmark implements AutoCloseable {
    private static final int MAX_RESPONSE_BYTES = 64 << 20;
    private static final int MIN_SAMPLE_COUNT = 5;
    private static final int WARM_UP_PASS_COUNT = 2;

    /** The measurements of one shape. Bytecode goes over a WebSocket; ids are integers unless the name says otherwise. */
    public record Row(
            String shape,
            long roundTrips,
            double bytecodeMillis,
            double scriptMillis,
            double httpScriptMillis,
            double stringIdMillis) {}

    private final Cluster webSocketDriver;
    private final Cluster httpDriver;
    private final Client webSocket;
    private final Client http;
    private final LatencySampler sampler;

    /** Connects to {@code endpoint}; each figure is sampled for {@code sampleMillis}, after as long a warm-up. */
    public ShapeBenchmark(NodeAddress endpoint, long sampleMillis) {
        this.webSocketDriver = buildDriver(endpoint).create();
        this.httpDriver = buildDriver(endpoint)
                .channelizer(Channelizer.HttpChannelizer.class)
                .create();
        this.webSocket = webSocketDriver.connect().alias("g");
        this.http = httpDriver.connect();
        this.sampler = new LatencySampler(Duration.ofMillis(sampleMillis), MIN_SAMPLE_COUNT);
    }

    private static Cluster.Builder buildDriver(NodeAddress endpoint) {
        return Cluster.build(endpoint.host()).port(endpoint.port()).maxContentLength(MAX_RESPONSE_BYTES);
    }

    public boolean isGraphEmpty() {
        return !webSocket.submit("g.V().hasNext()").one().getBoolean();
    }

    public List<Row> measureShapes(List<QueryShape> shapes) {
        ShapeGraph withStrings = new ShapeGraph(true);
        withStrings.load(webSocket);
        // Otherwise the column that is measured first would pay for the JIT compiler.
        for (int pass = 0; pass < WARM_UP_PASS_COUNT; pass++) {
            shapes.forEach(shape -> measureBytecode(shape, withStrings));
        }
        dropGraph();
        withStrings.load(webSocket);
        List<Double> stringIdMillis = shapes.stream()
                .map(shape -> measureBytecode(shape, withStrings))
                .toList();
        dropGraph();

        ShapeGraph graph = new ShapeGraph(false);
        graph.load(webSocket);
        List<Row> rows = new ArrayList<>();
        for (QueryShape shape : shapes) {
            Map<String, Object> bindings = shape.selectBindings(graph.getBindings());
            rows.add(new Row(
                    shape.name(),
                    shape.countRoundTrips(webSocket, graph),
                    measureBytecode(shape, graph),
                    measureMedianMillis(() -> webSocket.submit(shape.script(), bindings)),
                    measureMedianMillis(() -> http.submit(shape.script(), bindings)),
                    stringIdMillis.get(rows.size())));
        }
        dropGraph();
        return rows;
    }

    private void dropGraph() {
        webSocket.submit("g.V().drop()").all().join();
    }

    private double measureBytecode(QueryShape shape, ShapeGraph graph) {
        Bytecode bytecode = shape.toBytecode(graph);
        return measureMedianMillis(() -> webSocket.submit(bytecode));
    }

    private double measureMedianMillis(Supplier<ResultSet> request) {
        Runnable roundTrip = () -> request.get().all().join();
        // The first sample is the warm-up.
        sampler.measureMedianMillis(roundTrip);
        return sampler.measureMedianMillis(roundTrip);
    }

    @Override
    public void close() {
        webSocketDriver.close();
        httpDriver.close();
    }
}
