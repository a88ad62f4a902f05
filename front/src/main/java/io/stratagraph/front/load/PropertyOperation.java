package io.stratagraph.front.load;

import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.load.PropertyBatch;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.TransactionManager;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Applies one {@link PropertyBatch}, and writes only the values that differ. */
public final class PropertyOperation {
    private PropertyOperation() {}

    public static AdminOperation create(TransactionManager transactions) {
        return new AdminOperation(PropertyBatch.OPERATION, Role.WRITE, (request, context) -> {
            PropertyBatch batch = AdminOperation.decodeRequest(PropertyBatch.CODEC, request);
            return transactions.runWrite(
                    context, transaction -> applyBatch(transaction, batch).thenApply(_ -> new byte[0]));
        });
    }

    private static CompletableFuture<Void> applyBatch(GraphTransaction transaction, PropertyBatch batch) {
        List<ElementId> ids = batch.assignments().stream()
                .map(PropertyBatch.Assignment::vertex)
                .toList();
        VertexQuery query = new VertexQuery(List.of(), List.of(), true, List.of(batch.key()));
        return transaction.getReader().readVertices(ids, query).thenAccept(storedVertices -> {
            for (int index = 0; index < ids.size(); index++) {
                VertexRecord stored = storedVertices.get(index);
                Object value = batch.assignments().get(index).value();
                List<PropertyValue> values = value == null ? List.of() : List.of(PropertyValue.of(value));
                if (stored != null && !values.equals(stored.getValues(batch.key()))) {
                    transaction.setProperty(stored.id(), batch.key(), values);
                }
            }
        });
    }
}
