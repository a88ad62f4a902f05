package io.stratagraph.front.server.request;

import io.stratagraph.front.server.wire.IdempotencyKeySearch.Keys;
import io.stratagraph.front.server.wire.SessionIdSearch;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.cache.PlanCache;
import io.stratagraph.query.plan.cache.PreparedScript;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.query.plan.compiler.QueryCompiler;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/** Parses and compiles one request, each stage at its first use. One thread at a time may use it. */
public final class RequestCompiler {
    private static final Pattern COMMIT_CALL = Pattern.compile("commit\\s*+\\(");

    private final WireRequest message;
    private final long defaultTimeoutMillis;
    private @Nullable Query query;
    private @Nullable RequestOptions options;
    private @Nullable Compilation compilation;
    private boolean isFromTemplate;
    private Keys unparsedKeys = Keys.NONE;

    /** Why {@link #compileAhead} stopped. Parsing changes the bytecode, so it cannot be repeated. */
    private @Nullable StratagraphException failure;

    public RequestCompiler(WireRequest message, long defaultTimeoutMillis) {
        this.message = message;
        this.defaultTimeoutMillis = defaultTimeoutMillis;
    }

    /** Creates the compiler of a request whose stages have all run, and whose {@code message} needs no arguments. */
    RequestCompiler(WireRequest message, Query query, RequestOptions options, QueryPlan plan) {
        this(message, options.timeoutMillis());
        this.query = query;
        this.options = options;
        this.compilation = new Compilation.Planned(plan);
        this.isFromTemplate = true;
    }

    /** Keeps the idempotency keys that the message may have, in case the parser refuses it. */
    public RequestCompiler withUnparsedKeys(Keys keys) {
        unparsedKeys = keys;
        return this;
    }

    /** Returns the idempotency keys that the request may have. Runs no stage. */
    public Keys getKeys() {
        return query == null
                ? unparsedKeys
                : Keys.of(Stream.of(query.getOptions(), message.arguments())
                        .map(settings -> settings.get(Query.IDEMPOTENCY_KEY)));
    }

    public boolean isFromTemplate() {
        return isFromTemplate;
    }

    public WireRequest getMessage() {
        return message;
    }

    /** Returns this request, which a template has bound, with {@code id}. */
    public RequestCompiler withId(UUID id) {
        return new RequestCompiler(
                new WireRequest(id, message.operation(), message.arguments(), message.byteCount()),
                getQuery(),
                getOptions(),
                ((Compilation.Planned) getCompilation()).plan());
    }

    /** Runs all stages. If one fails, its getter throws. */
    public RequestCompiler compileAhead() {
        try {
            getCompilation();
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
            failure = convertFailure(e);
        }
        return this;
    }

    /** Returns the error for the client when a getter has thrown {@code cause}. */
    public static StratagraphException convertFailure(Throwable cause) {
        return cause instanceof StratagraphException known
                ? known
                : new StratagraphException(ErrorCode.INVALID_REQUEST, "cannot read the query: " + cause, cause);
    }

    /** Takes the query and its plan from {@code cache} if that has them, and no stage has run. */
    public void applyCache(PlanCache cache) {
        Map<?, ?> arguments = message.arguments();
        if (query == null
                && failure == null
                && message.operation().equals(Tokens.OPS_EVAL)
                && arguments.get(Tokens.ARGS_GREMLIN) instanceof String script) {
            checkAliases(arguments);
            Map<String, ?> bindings = copyBindings(arguments.get(Tokens.ARGS_BINDINGS));
            PreparedScript prepared = cache.findScript(script, bindings);
            if (prepared != null) {
                compilation = new Compilation.Planned(prepared.bindPlan(bindings));
                query = prepared.getQuery();
            }
        }
    }

    public Query getQuery() {
        if (query == null) {
            throwIfFailed();
            query = parseQuery(message);
        }
        return query;
    }

    /** Returns whether the request begins a transaction if its session has none. Runs no stage. */
    public boolean opensTransaction() {
        boolean isManaged = Boolean.TRUE.equals(message.arguments().get(Tokens.ARGS_MANAGE_TRANSACTION));
        return switch (message.arguments().get(Tokens.ARGS_GREMLIN)) {
            case Bytecode bytecode ->
                !isManaged && !bytecode.getStepInstructions().isEmpty();
            case String script ->
                query != null ? query.beginsTransaction() : SessionIdSearch.mayBeginTransaction(script);
            case null, default -> false;
        };
    }

    /** Returns false if the request is certainly no commit. Runs no stage. */
    public boolean mayCommit() {
        return message.arguments().get(Tokens.ARGS_GREMLIN) instanceof String script
                ? COMMIT_CALL.matcher(script).find()
                : message.isOperation(GraphOp.TX_COMMIT);
    }

    public RequestOptions getOptions() {
        if (options == null) {
            throwIfFailed();
            options = RequestOptions.parse(message.arguments(), getQuery().getOptions(), defaultTimeoutMillis);
        }
        return options;
    }

    public Compilation getCompilation() {
        if (compilation == null) {
            throwIfFailed();
            compilation = QueryCompiler.compileQuery(getQuery(), getOptions().materializesProperties());
        }
        return compilation;
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }

    private static Query parseQuery(WireRequest message) {
        return switch (message.operation()) {
            case Tokens.OPS_BYTECODE, Tokens.OPS_EVAL -> parseArguments(message.arguments());
            case WireRequest.EXPLAIN -> parseArguments(message.arguments()).appendExplain();
            case WireRequest.PROFILE -> parseArguments(message.arguments()).appendProfile();
            default -> throw StratagraphException.invalidRequest("unknown operation " + message.operation());
        };
    }

    private static void checkAliases(Map<?, ?> arguments) {
        if (arguments.get(Tokens.ARGS_ALIASES) instanceof Map<?, ?> aliases) {
            for (Object source : aliases.values()) {
                if (!Tokens.VAL_TRAVERSAL_SOURCE_ALIAS.equals(source)) {
                    throw StratagraphException.invalidRequest("the only traversal source is g, not " + source);
                }
            }
        }
    }

    private static Query parseArguments(Map<?, ?> arguments) {
        checkAliases(arguments);
        return switch (arguments.get(Tokens.ARGS_GREMLIN)) {
            case Bytecode bytecode -> Query.fromBytecode(bytecode);
            case String script -> Query.fromScript(script, copyBindings(arguments.get(Tokens.ARGS_BINDINGS)));
            case null, default ->
                throw StratagraphException.invalidRequest("the argument 'gremlin' must be a script or bytecode");
        };
    }

    private static Map<String, ?> copyBindings(@Nullable Object argument) {
        if (argument == null) {
            return Map.of();
        }
        if (!(argument instanceof Map<?, ?> bindings)) {
            throw StratagraphException.invalidRequest("the argument 'bindings' must be a map");
        }
        Map<String, @Nullable Object> copy = HashMap.newHashMap(bindings.size());
        bindings.forEach((name, value) -> copy.put(String.valueOf(name), value));
        return copy;
    }
}
