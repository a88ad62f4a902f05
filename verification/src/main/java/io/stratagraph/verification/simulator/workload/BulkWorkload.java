package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A few transactions that are large enough for background prefetching, and that give a vertex hundreds of edges. */
final class BulkWorkload implements Workload {
    private static final int MAX_EDGES_PER_TRANSACTION = 400;

    private final Accounts accounts;
    private int remainingEdgeCount = 1200;

    BulkWorkload(Accounts accounts) {
        this.accounts = accounts;
    }

    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(this::addEdges);
    }

    private Operation addEdges() {
        int edgeCount = Math.min(remainingEdgeCount, accounts.getRandom().nextInt(MAX_EDGES_PER_TRANSACTION));
        remainingEdgeCount -= edgeCount;
        ElementId hub = accounts.drawId();
        String label = accounts.drawFrom(List.of(Accounts.PAID, Accounts.KNOWS));
        List<ElementId> sources = accounts.drawDistinctIds(2);
        List<EdgeRecord> edges = Stream.generate(() -> new EdgeRecord(
                        new EdgeKey(
                                accounts.drawFrom(sources),
                                label,
                                hub,
                                ElementId.of(accounts.allocateSerialNumber()),
                                false),
                        Map.of(Accounts.CREATED_AT, accounts.drawScore())))
                .limit(edgeCount)
                .toList();
        return Operation.blindWrite("addEdges", transaction -> edges.forEach(transaction::addEdge))
                .withTargets(Stream.concat(Stream.of(hub), sources.stream()).toList())
                .withFollowUp(EdgeWorkload.readAllHalves(List.of(hub)));
    }
}
