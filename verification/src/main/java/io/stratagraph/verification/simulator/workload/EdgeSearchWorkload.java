package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.verification.simulator.history.RecordedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Adds, upserts, changes and removes edges by an indexed reference, and searches for them in the whole graph (P2, P3, P6). */
record EdgeSearchWorkload(Accounts accounts) implements Workload {
    private static final String REFERENCE = "reference";

    static final List<SchemaSpec.Index> INDEXES = List.of(
            new SchemaSpec.Index(
                    new IndexScope(ElementType.EDGE, Accounts.PAID, List.of(REFERENCE, Accounts.CREATED_AT)),
                    List.of(IndexType.LONG, IndexType.LONG),
                    false),
            new SchemaSpec.Index(
                    new IndexScope(ElementType.EDGE, IndexDefinition.ANY_LABEL, List.of(Accounts.CREATED_AT)),
                    List.of(IndexType.LONG),
                    false));

    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(
                this::addPayment,
                this::upsertPayment,
                this::upsertPayment,
                this::changePayments,
                () -> findPayments(accounts.drawScore()),
                this::findPaymentsByTime);
    }

    private Operation addPayment() {
        long reference = accounts.drawScore();
        EdgeRecord edge = drawPayment(reference);
        return Operation.blindWrite("addPayment", transaction -> transaction.addEdge(edge))
                .withTargets(listEndpoints(edge))
                .withFollowUp(findPayments(reference));
    }

    private Operation upsertPayment() {
        long reference = accounts.drawScore();
        EdgeRecord edge = drawPayment(reference);
        return Operation.write(
                        "upsertPayment",
                        transaction -> findByReference(transaction, reference).thenAccept(found -> {
                            if (found.isEmpty()) {
                                transaction.addEdge(edge);
                            }
                        }))
                .withTargets(listEndpoints(edge))
                .withFollowUp(findPayments(reference));
    }

    private Operation changePayments() {
        long reference = accounts.drawScore();
        long newReference = accounts.drawScore();
        Map<String, Object> properties = drawProperties(newReference);
        boolean removes = accounts.getRandom().nextInt(3) > 0;
        return Operation.write(
                        "changePayments",
                        transaction -> findByReference(transaction, reference)
                                .thenAccept(found -> found.forEach(edge -> {
                                    if (removes) {
                                        transaction.removeEdge(edge);
                                    } else {
                                        transaction.updateEdge(edge, properties);
                                    }
                                })))
                .withFollowUp(findPayments(newReference));
    }

    private Operation findPayments(long reference) {
        return Operation.read("findPayments", transaction -> findByReference(transaction, reference));
    }

    private Operation findPaymentsByTime() {
        RandomGenerator random = accounts.getRandom();
        List<PropertyFilter> filters =
                new ArrayList<>(List.of(PropertyFilter.of(Accounts.CREATED_AT, Operator.GTE, accounts.drawScore())));
        if (random.nextBoolean()) {
            filters.add(PropertyFilter.of(REFERENCE, Operator.EQ, accounts.drawScore()));
        }
        PropertyOrder order = new PropertyOrder(Accounts.CREATED_AT, random.nextBoolean());
        int limit = accounts.drawLimit();
        return Operation.read(
                "findPaymentsByTime", transaction -> transaction.findEdges(Accounts.PAID, filters, order, limit));
    }

    private static CompletableFuture<List<EdgeRecord>> findByReference(
            RecordedTransaction transaction, long reference) {
        return transaction.findEdges(
                Accounts.PAID, List.of(PropertyFilter.of(REFERENCE, Operator.EQ, reference)), null, Integer.MAX_VALUE);
    }

    private EdgeRecord drawPayment(long reference) {
        return new EdgeRecord(
                new EdgeKey(
                        accounts.drawId(),
                        Accounts.PAID,
                        accounts.drawId(),
                        ElementId.of(accounts.allocateSerialNumber()),
                        false),
                drawProperties(reference));
    }

    private Map<String, Object> drawProperties(long reference) {
        Map<String, Object> properties = new TreeMap<>(Map.of(REFERENCE, reference));
        if (accounts.getRandom().nextInt(8) > 0) {
            properties.put(Accounts.CREATED_AT, accounts.drawScore());
        }
        return properties;
    }

    private static List<ElementId> listEndpoints(EdgeRecord edge) {
        return List.of(edge.key().outVertex(), edge.key().inVertex());
    }
}
