package io.stratagraph.front.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A step that needs its whole input before it has any output. The query's row budget bounds the buffer. */
interface Barrier extends Stage {
    /** Returns the output for all {@code rows}, whose groups are below {@code groupCount}. */
    CompletableFuture<List<Row>> apply(QueryContext context, List<Row> rows, int groupCount);

    @Override
    default Operator createOperator(QueryContext context, int groupCount, Operator next) {
        List<Row> input = new ArrayList<>();
        return new Operator() {
            @Override
            public CompletableFuture<Void> push(List<Row> rows) {
                input.addAll(rows);
                return DONE;
            }

            @Override
            public CompletableFuture<Void> finish() {
                return apply(context, input, groupCount).thenCompose(next::push).thenCompose(pushed -> next.finish());
            }

            @Override
            public long getDemand(int group) {
                return UNBOUNDED;
            }
        };
    }
}
