package io.stratagraph.bench.client;

import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;

/** Unwraps the traversers in which a server returns the results of bytecode. */
public final class Traversers {
    private Traversers() {}

    public static void addExpanded(Object result, List<Object> results) {
        if (result instanceof Traverser<?> traverser) {
            for (long copy = 0; copy < traverser.bulk(); copy++) {
                results.add(traverser.get());
            }
        } else {
            results.add(result);
        }
    }
}
