package io.stratagraph.bench.features;

import io.stratagraph.bench.shapes.LatencySampler;
import io.stratagraph.bench.shapes.QueryShape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.Cluster;

/** Measures the median latency of scripts on a {@link FeatureGraph}, for one sequential stock driver. */
public final class FeatureBenchmark {
    private static final String TRANSACTION_PREFIX = "tx: ";
    private static final int MIN_SAMPLE_COUNT = 3;

    private final Cluster driver;
    private final Client client;
    private final LatencySampler sampler;

    /** Each figure is sampled for {@code sampleMillis}, after one run as a warm-up. */
    public FeatureBenchmark(Cluster driver, long sampleMillis) {
        this.driver = driver;
        this.client = driver.connect();
        this.sampler = new LatencySampler(Duration.ofMillis(sampleMillis), MIN_SAMPLE_COUNT);
    }

    public static List<QueryShape> readFeatures() {
        return QueryShape.readResource(FeatureBenchmark.class, "features.txt");
    }

    public double measureMedianMillis(QueryShape feature, FeatureGraph graph) {
        Map<String, Object> bindings = feature.selectBindings(graph.getBindings());
        Runnable request = () -> runOnce(feature.script(), bindings, graph.size());
        request.run();
        return sampler.measureMedianMillis(request);
    }

    private void runOnce(String script, Map<String, Object> bindings, int size) {
        bindings.put("key", UUID.randomUUID().toString());
        if (!script.startsWith(TRANSACTION_PREFIX)) {
            client.submit(script, bindings).all().join();
            return;
        }
        Client session = driver.connect(UUID.randomUUID().toString());
        try {
            session.submit("g.tx().begin()").all().join();
            for (int index = 0; index < size; index++) {
                bindings.put("i", index);
                session.submit(script.substring(TRANSACTION_PREFIX.length()), bindings)
                        .all()
                        .join();
            }
            session.submit("g.tx().commit()").all().join();
        } finally {
            session.close();
        }
    }
}
