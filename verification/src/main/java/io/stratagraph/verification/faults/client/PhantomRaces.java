package io.stratagraph.verification.faults.client;

import io.stratagraph.verification.faults.history.Operation.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.apache.tinkerpop.gremlin.process.traversal.TextP;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/**
 * Races pairs of writes through two front servers. Each adds a vertex for its side only if a search of a non-unique index finds none for
 * the other side, so no serial order leaves both (P6).
 */
public final class PhantomRaces implements AutoCloseable {
    private static final GraphTraversalSource G = EmptyGraph.instance().traversal();
    private static final String LABEL = "fault_rival";
    private static final List<String> SIDES = List.of("/a", "/b");
    private static final Duration RACE_INTERVAL = Duration.ofMillis(100);

    private final FrontConnections connections;
    private final String prefix;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Future<?> starter;
    private volatile boolean isStopping;

    /** Starts the races, whose values begin with {@code prefix}. */
    public PhantomRaces(FrontConnections connections, String prefix, Random random) {
        this.connections = connections;
        this.prefix = prefix;
        this.starter = executor.submit(() -> {
            for (int race = 0; !isStopping; race++) {
                List<Callable<Object>> writes = new ArrayList<>();
                for (int side = 0; side < SIDES.size(); side++) {
                    writes.add(createWrite(race, side, random));
                }
                executor.invokeAll(writes);
                Thread.sleep(RACE_INTERVAL);
            }
            return null;
        });
    }

    /** Returns the number of vertices of each race that has any. */
    public Map<String, Long> countWinners() throws InterruptedException, TimeoutException {
        return Clients.submitWithRetries(
                        connections,
                        () -> G.V().has(LABEL, "side", TextP.startingWith(prefix))
                                .values("race"))
                .stream()
                .collect(Collectors.groupingBy(String::valueOf, Collectors.counting()));
    }

    @Override
    public void close() throws ExecutionException {
        isStopping = true;
        try (executor) {
            starter.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Any outcome of the write is allowed, since only the final state is checked. */
    private Callable<Object> createWrite(int race, int side, Random random) {
        // A side effect selects the fallback.
        Traversal<?, ?> write = (random.nextBoolean() ? G : G.withSideEffect("unused", 0))
                .inject(0)
                .not(__.V().has(LABEL, "side", prefix + race + SIDES.get(1 - side)))
                .addV(LABEL)
                .property("side", prefix + race + SIDES.get(side))
                .property("race", prefix + race)
                .count();
        Transport transport = Transport.values()[random.nextInt(Transport.values().length)];
        return () -> connections.submit((race + side) % connections.getFrontCount(), write, transport);
    }
}
