package io.stratagraph.front.server.wire;

import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.util.Tokens;

/** A decoded request message, whose arguments are not checked yet. */
public record WireRequest(UUID id, String operation, Map<?, ?> arguments, int byteCount) {
    /** The operations of {@code /gremlin/explain} and {@code /gremlin/profile}. */
    public static final String EXPLAIN = "explain";

    public static final String PROFILE = "profile";

    public WireRequest withArguments(Map<?, ?> newArguments) {
        return new WireRequest(id, operation, newArguments, byteCount);
    }

    public boolean isOperation(GraphOp graphOperation) {
        return arguments.get(Tokens.ARGS_GREMLIN) instanceof Bytecode bytecode && graphOperation.equals(bytecode);
    }
}
