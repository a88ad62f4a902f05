package io.stratagraph.verification.faults.client;

import io.stratagraph.verification.faults.history.Operation.Kind;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;

/** A traversal and its description in the history. */
public record Request(
        long id, Kind kind, List<String> keys, List<String> readOnlyKeys, String value, Traversal<?, ?> traversal) {
    Request(long id, Kind kind, List<String> keys, String value, Traversal<?, ?> traversal) {
        this(id, kind, keys, List.of(), value, traversal);
    }
}
