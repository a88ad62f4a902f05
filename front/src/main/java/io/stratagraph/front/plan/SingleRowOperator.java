package io.stratagraph.front.plan;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An operator that declines the query when it receives a second row. It always demands its input. */
abstract class SingleRowOperator implements Operator {
    private final Operator next;
    private int rowCount;

    SingleRowOperator(Operator next) {
        this.next = next;
    }

    /** Restricts {@code stage} to one input row. */
    static Stage restrictStage(Stage stage) {
        return (context, groupCount, next) -> {
            Operator operator = stage.createOperator(context, groupCount, next);
            return new SingleRowOperator(operator) {
                @Override
                CompletableFuture<Void> pushRow(Row row) {
                    return operator.push(List.of(row));
                }
            };
        };
    }

    abstract CompletableFuture<Void> pushRow(Row row);

    @Override
    public final CompletableFuture<Void> push(List<Row> rows) {
        rowCount += rows.size();
        DeclinedException.declineUnless(rowCount <= 1, "A write or a search has several input rows");
        return rows.isEmpty() ? DONE : pushRow(rows.getFirst());
    }

    @Override
    public final CompletableFuture<Void> finish() {
        return next.finish();
    }

    @Override
    public final long getDemand(int group) {
        return UNBOUNDED;
    }
}
