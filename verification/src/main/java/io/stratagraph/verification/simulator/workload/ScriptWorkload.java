package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.verification.simulator.history.GraphModel;
import io.stratagraph.verification.simulator.history.Script;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gremlin scripts on the executor, which suspends at each read, after each slice and for its client. */
record ScriptWorkload(Accounts accounts) implements Workload {
    private static final long AMPLE_MEMORY_BYTES = 1 << 30;
    private static final int MAX_SCARCE_MEMORY_BYTES = 64 << 10;

    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(
                this::countPaths,
                this::countReachable,
                this::countEdges,
                this::readTopBalances,
                this::searchAndExpand,
                this::incrementBalance,
                this::addEdgeIfAbsent,
                this::dropEdges);
    }

    private Operation countPaths() {
        ElementId start = accounts.drawId();
        return createRead(
                "g.V(%s).out().out().count()".formatted(toLiteral(start)),
                model ->
                        List.of(listTargets(model, start)
                                .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
                                .entrySet()
                                .stream()
                                .mapToLong(target -> target.getValue()
                                        * listTargets(model, target.getKey()).count())
                                .sum()));
    }

    private Operation countReachable() {
        ElementId start = accounts.drawId();
        return createRead("g.V(%s).repeat(out().dedup()).emit().count()".formatted(toLiteral(start)), model -> {
            Set<ElementId> reached = new HashSet<>();
            List<ElementId> frontier = List.of(start);
            while (!frontier.isEmpty()) {
                frontier = frontier.stream()
                        .flatMap(id -> listTargets(model, id))
                        .filter(reached::add)
                        .toList();
            }
            return List.of((long) reached.size());
        });
    }

    private Operation countEdges() {
        return createRead(
                "g.E().count()",
                model -> List.of(model.getVertices().stream()
                        .flatMap(vertex -> listTargets(model, vertex.id()))
                        .count()));
    }

    private Operation readTopBalances() {
        List<ElementId> ids = accounts.drawDistinctIds(5);
        return createRead(
                "g.V(%s).order().by('balance',desc).limit(2).values('balance')"
                        .formatted(ids.stream().map(ScriptWorkload::toLiteral).collect(Collectors.joining(","))),
                model -> ids.stream()
                        .flatMap(id -> listValues(model, id, Accounts.BALANCE))
                        .sorted(Comparator.reverseOrder())
                        .limit(2)
                        .toList());
    }

    private Operation searchAndExpand() {
        long minScore = accounts.drawScore();
        return createRead(
                "g.V().has('account','score',gte(%d)).out().dedup().count()".formatted(minScore),
                model -> List.of(accounts.getIds().stream()
                        .filter(id -> listValues(model, id, Accounts.SCORE).anyMatch(score -> score >= minScore))
                        .flatMap(id -> listTargets(model, id))
                        .distinct()
                        .count()));
    }

    private Operation incrementBalance() {
        ElementId id = accounts.drawId();
        return createWrite(
                "g.V(%s).property('balance',union(values('balance'),constant(1L)).sum()).values('balance')"
                        .formatted(toLiteral(id)),
                id,
                model -> {
                    List<Long> balances = listValues(model, id, Accounts.BALANCE)
                            .map(balance -> balance + 1)
                            .toList();
                    balances.forEach(balance -> model.setProperty(id, Accounts.BALANCE, Accounts.toValues(balance)));
                    return balances;
                });
    }

    private Operation addEdgeIfAbsent() {
        ElementId source = accounts.drawId();
        ElementId target = accounts.drawId();
        ElementId edgeId = ElementId.of("s" + accounts.allocateSerialNumber());
        return createWrite(
                "g.V(%1$s).not(out().hasId(%2$s)).as('s').V(%2$s).addE('paid').from('s').property(id,%3$s).count()"
                        .formatted(toLiteral(source), toLiteral(target), toLiteral(edgeId)),
                source,
                model -> {
                    boolean isAdded = model.getVertices().stream()
                                    .map(VertexRecord::id)
                                    .toList()
                                    .containsAll(List.of(source, target))
                            && listTargets(model, source).noneMatch(target::equals);
                    if (isAdded) {
                        model.addEdge(
                                new EdgeRecord(new EdgeKey(source, Accounts.PAID, target, edgeId, true), Map.of()));
                    }
                    return List.of(isAdded ? 1L : 0L);
                });
    }

    private Operation dropEdges() {
        ElementId source = accounts.drawId();
        return createWrite("g.V(%s).outE().drop()".formatted(toLiteral(source)), source, model -> {
            listEdges(model, source).toList().forEach(key -> model.replaceEdge(key, null));
            return List.of();
        });
    }

    private Operation createRead(String text, Function<GraphModel, List<?>> meaning) {
        long memoryBytes = accounts.getRandom().nextInt(4) == 0
                ? accounts.getRandom().nextInt(1, MAX_SCARCE_MEMORY_BYTES)
                : AMPLE_MEMORY_BYTES;
        return Operation.read(text, transaction -> transaction.runScript(new Script(text, meaning, null, memoryBytes)));
    }

    private static Operation createWrite(String text, ElementId vertex, Function<GraphModel, List<?>> meaning) {
        return Operation.write(
                text, transaction -> transaction.runScript(new Script(text, meaning, vertex, AMPLE_MEMORY_BYTES)));
    }

    private static Stream<EdgeKey> listEdges(GraphModel model, ElementId source) {
        return model.getEdges().stream()
                .map(EdgeRecord::key)
                .filter(key -> key.outVertex().equals(source));
    }

    private static Stream<ElementId> listTargets(GraphModel model, ElementId source) {
        return listEdges(model, source).map(EdgeKey::inVertex);
    }

    private static Stream<Long> listValues(GraphModel model, ElementId id, String key) {
        return model.getVertices().stream()
                .filter(vertex -> vertex.id().equals(id))
                .flatMap(vertex -> vertex.getValues(key).stream())
                .map(property -> (Long) property.value());
    }

    private static String toLiteral(ElementId id) {
        return id.toValue() instanceof String text ? "'" + text + "'" : id.toValue() + "L";
    }
}
