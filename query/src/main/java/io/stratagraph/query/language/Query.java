package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.jspecify.annotations.Nullable;

/**
 * The checked statements of one request. Every operator, strategy and predicate in them is on an allowlist, so running
 * them executes no client code. Can be evaluated repeatedly, once per transaction attempt.
 */
public final class Query {
    public static final String IDEMPOTENCY_KEY = "idempotencyKey";
    public static final String ISOLATION = "isolation";
    public static final String SNAPSHOT_ISOLATION = "snapshot";
    public static final String SERIALIZABLE_ISOLATION = "serializable";

    private final BytecodeNormalizer normalizer = new BytecodeNormalizer();
    private final List<Statement> statements = new ArrayList<>(1);
    private final @Nullable String script;
    private final Map<String, ?> bindings;
    /** The values that the statements give to {@link #ISOLATION}, with null if one gives none. */
    private final Set<@Nullable Object> isolationLevels = new LinkedHashSet<>(2);

    private UnaryOperator<Statement> statementRewrite = UnaryOperator.identity();
    private List<String> bindingUses = List.of();
    private boolean hasGeneratedLiteral;
    private boolean hasArgumentStatements;

    /** Whether an argument of the statement that is being parsed writes. */
    private boolean hasWritingArgument;

    private boolean beginsTransaction;
    private @Nullable TransactionControl transactionEnd;

    private Query(@Nullable String script, Map<String, ?> bindings) {
        this.script = script;
        this.bindings = bindings;
    }

    /** Checks {@code bytecode}, whose arguments it may replace. */
    public static Query fromBytecode(Bytecode bytecode) {
        Query query = new Query(null, Map.of());
        if (!bytecode.getStepInstructions().isEmpty()) {
            query.statements.add(new Statement(query.normalizeRoot(bytecode, false)));
        } else if (GraphOp.TX_COMMIT.equals(bytecode)) {
            query.transactionEnd = TransactionControl.COMMIT;
        } else if (GraphOp.TX_ROLLBACK.equals(bytecode)) {
            query.transactionEnd = TransactionControl.ROLLBACK;
        } else {
            throw StratagraphException.invalidRequest("the bytecode has no steps");
        }
        return query;
    }

    public static Query fromScript(String script, Map<String, ?> bindings) {
        Query query = new Query(script, bindings);
        ScriptParser parser = new ScriptParser(script, bindings, query::addArgumentStatement);
        parser.parseScript(query::addStatement, query::addTransactionControl);
        query.bindingUses = parser.bindingUses;
        query.hasGeneratedLiteral = parser.hasGeneratedLiteral;
        return query;
    }

    /** Returns the last traversal of {@code script} as a driver would send it: unchecked, and without the server's own classes. */
    public static Bytecode parseTraversal(String script, Map<String, ?> bindings) {
        List<Statement> statements = new ArrayList<>(1);
        new ScriptParser(script, bindings, _ -> {
                    throw StratagraphException.invalidRequest(
                            "bytecode cannot have the result of a traversal as an argument");
                })
                .parseScript(statements::add, _ -> {});
        return statements.getLast().bytecode();
    }

    /** Makes the query return its plan in place of running. */
    public Query appendExplain() {
        if (isMutating() && hasArgumentStatements) {
            throw StratagraphException.invalidRequest(
                    "a write whose argument is the result of a traversal cannot be explained without running that traversal");
        }
        return rewriteOnlyStatement(
                statement -> new Statement(statement.bytecode(), Statement.Terminal.EXPLAIN, 0, false));
    }

    /** Makes the query return the metrics of its run in place of its results. */
    public Query appendProfile() {
        return rewriteOnlyStatement(statement -> {
            if (isMutating() && !statement.returnsAllResults()) {
                throw StratagraphException.invalidRequest(
                        "profile would run all of a write that ends with terminal=%s; remove the terminal method"
                                .formatted(statement.terminal()));
            }
            Bytecode profiled = statement.bytecode().clone();
            profiled.addStep("profile");
            return new Statement(profiled);
        });
    }

    private Query rewriteOnlyStatement(UnaryOperator<Statement> rewrite) {
        if (statements.size() != 1) {
            throw StratagraphException.invalidRequest(
                    "explain and profile take one traversal, not " + statements.size());
        }
        statementRewrite = rewrite;
        statements.replaceAll(rewrite);
        return this;
    }

    /** Passes the statements to {@code evaluator}. */
    public void evaluate(StatementEvaluator evaluator) {
        if (script != null && hasArgumentStatements) {
            // The arguments depend on the graph, so the script is parsed again while it runs.
            AtomicInteger remainingCount = new AtomicInteger(statements.size());
            BytecodeNormalizer runNormalizer = new BytecodeNormalizer();
            UnaryOperator<Statement> normalize = statement -> {
                Bytecode normalized = runNormalizer.normalizeRoot(statement.bytecode());
                runNormalizer.emptySelections.checkWrites(isMutating());
                return statement.withBytecode(normalized);
            };
            new ScriptParser(script, bindings, argument -> evaluateArgument(evaluator, normalize.apply(argument)))
                    .parseScript(
                            statement -> evaluator.evaluateStatement(
                                    statementRewrite.apply(normalize.apply(statement)),
                                    remainingCount.decrementAndGet() == 0),
                            _ -> {});
            return;
        }
        for (int index = 0; index < statements.size(); index++) {
            evaluator.evaluateStatement(statements.get(index), index == statements.size() - 1);
        }
    }

    /** A suspect map would become an ordinary one in the bytecode that takes the result. */
    private static @Nullable Object evaluateArgument(StatementEvaluator evaluator, Statement argument) {
        Object result = evaluator.evaluateArgument(argument);
        SuspectMap.checkAbsent(result);
        return result;
    }

    /** Returns the statements. If the query {@link #hasArgumentStatements}, they hold placeholders for those values. */
    public List<Statement> getStatements() {
        return statements;
    }

    /** Returns whether the result of a traversal is the argument of a step, as in {@code to(g.V(1).next())}. */
    public boolean hasArgumentStatements() {
        return hasArgumentStatements;
    }

    public boolean isScript() {
        return script != null;
    }

    public Map<String, ?> getBindings() {
        return bindings;
    }

    /** Returns the name of a binding for each of its uses in the script. */
    public List<String> getBindingUses() {
        return bindingUses;
    }

    /** Returns whether the script has {@code datetime()} or {@code UUID()}, which yield a new value whenever it is parsed. */
    public boolean hasGeneratedLiteral() {
        return hasGeneratedLiteral;
    }

    public boolean hasRegex() {
        return normalizer.hasRegex();
    }

    public boolean hasStatements() {
        return !statements.isEmpty();
    }

    /** Returns whether the query returns a plan and runs no traversal. */
    public boolean isExplanation() {
        return !hasArgumentStatements
                && statements.size() == 1
                && statements.getFirst().terminal() == Statement.Terminal.EXPLAIN;
    }

    public boolean isMutating() {
        return normalizer.isMutating();
    }

    /** Returns the options set by {@code g.with()}. */
    public Map<String, Object> getOptions() {
        Object isolation = findStrongestIsolation();
        if (isolation == null) {
            return normalizer.getOptions();
        }
        Map<String, Object> options = new HashMap<>(normalizer.getOptions());
        options.put(ISOLATION, isolation);
        return options;
    }

    /** A request has one isolation level, which must satisfy every statement. An invalid level ranks first, so that it is refused. */
    private @Nullable Object findStrongestIsolation() {
        Object strongest = isolationLevels.isEmpty() || isolationLevels.contains(null) ? null : SNAPSHOT_ISOLATION;
        for (Object level : isolationLevels) {
            if (SERIALIZABLE_ISOLATION.equals(level)) {
                strongest = level;
            } else if (level != null && !level.equals(SNAPSHOT_ISOLATION)) {
                return level;
            }
        }
        return strongest;
    }

    public boolean beginsTransaction() {
        return beginsTransaction;
    }

    /** Returns the commit or rollback that follows the statements, if any. */
    public @Nullable TransactionControl getTransactionEnd() {
        return transactionEnd;
    }

    /**
     * Returns digests of which a resend of this query has at least one. That of the statements is the same for bytecode
     * and a script.
     */
    public List<String> computeFingerprints() {
        List<String> fingerprints = new ArrayList<>(2);
        if (!hasArgumentStatements) {
            fingerprints.add(QueryDigest.computeDigest(statements));
        }
        if (script != null) {
            fingerprints.add(QueryDigest.computeDigest(List.of(script, bindings)));
            if (hasArgumentStatements || hasGeneratedLiteral) {
                fingerprints.add(computeTemplateDigest(script));
            }
        }
        return fingerprints;
    }

    /** Hashes the statements with placeholders for the values that differ between runs: results of traversals and generated literals. */
    private String computeTemplateDigest(String text) {
        ScriptParser parser =
                new ScriptParser(text, bindings, argument -> QueryDigest.computeDigest(normalizeAgain(argument)));
        parser.usesPlaceholderLiterals = true;
        List<Statement> templates = new ArrayList<>();
        parser.parseScript(statement -> templates.add(normalizeAgain(statement)), _ -> {});
        return QueryDigest.computeDigest(List.of("template", templates));
    }

    /** Returns the steps without any argument value, for logs. */
    public String describeShape() {
        return QueryShape.describe(statements);
    }

    /** Also refuses an idempotency key in a position where it would not protect the write. */
    private Bytecode normalizeRoot(Bytecode bytecode, boolean isArgument) {
        Object earlierKey = normalizer.getOptions().get(IDEMPOTENCY_KEY);
        Bytecode normalized = normalizer.normalizeRoot(bytecode);
        Object isolation = normalizer.removeOption(ISOLATION);
        if (isolation != null || !isArgument) {
            isolationLevels.add(isolation);
        }
        if (earlierKey != null && !earlierKey.equals(normalizer.getOptions().get(IDEMPOTENCY_KEY))) {
            throw StratagraphException.invalidRequest(
                    "the statements give different values of idempotencyKey; a script is one write with one key");
        }
        normalizer.emptySelections.checkWrites(isMutating());
        if (isMutating()) {
            checkNoKeyModulator(normalized);
        }
        return normalized;
    }

    private static void checkNoKeyModulator(@Nullable Object value) {
        switch (value) {
            case Bytecode traversal -> {
                for (Bytecode.Instruction step : traversal.getStepInstructions()) {
                    checkNotKeyModulator(step);
                    checkNoKeyModulator(Arrays.asList(step.getArguments()));
                }
            }
            case Collection<?> items -> items.forEach(Query::checkNoKeyModulator);
            case Map<?, ?> map -> checkNoKeyModulator(map.values());
            case null, default -> {}
        }
    }

    /** Returns whether {@code text} names an idempotency key in any spelling. */
    public static boolean mentionsIdempotency(String text) {
        return text.toLowerCase(Locale.ROOT).contains("idempoten");
    }

    private static void checkNotKeyModulator(Bytecode.Instruction step) {
        if (step.getOperator().equals("with")
                && step.getArguments().length > 0
                && step.getArguments()[0] instanceof String name
                && mentionsIdempotency(name)) {
            throw StratagraphException.invalidRequest(
                    "with('idempotencyKey') after a step configures only that step; put it directly after g");
        }
    }

    private void addTransactionControl(TransactionControl control) {
        boolean begin = control == TransactionControl.BEGIN;
        if (transactionEnd != null || (begin && hasStatements())) {
            throw newControlOrderError();
        }
        if (begin) {
            beginsTransaction = true;
        } else {
            transactionEnd = control;
        }
    }

    private static StratagraphException newControlOrderError() {
        return StratagraphException.invalidRequest(
                "g.tx().begin() must be the first statement of a script, and commit() or rollback() the last");
    }

    /** Returns a placeholder, because the value is known only when the script runs. */
    private Object addArgumentStatement(Statement statement) {
        hasArgumentStatements = true;
        checkExplanation(statement);
        hasWritingArgument |= statement.hasEffect();
        normalizeRoot(statement.bytecode(), true);
        return "";
    }

    private void addStatement(Statement statement) {
        if (transactionEnd != null) {
            throw newControlOrderError();
        }
        checkExplanation(statement);
        hasWritingArgument = false;
        if (hasStatements()) {
            checkNoEffectIsSkipped();
        }
        statements.add(statement.withBytecode(normalizeRoot(statement.bytecode(), false)));
    }

    private void checkExplanation(Statement statement) {
        if (hasWritingArgument && statement.terminal() == Statement.Terminal.EXPLAIN) {
            throw StratagraphException.invalidRequest(
                    "explain() would run the traversal in an argument, which writes or calls fail(); pass a value instead");
        }
    }

    /** A statement that another one follows runs only through its terminal method. */
    private void checkNoEffectIsSkipped() {
        Statement previous = statements.getLast();
        if (previous.terminal() == Statement.Terminal.NONE && previous.hasEffect()) {
            throw StratagraphException.invalidRequest(
                    "statement %d of the script writes or calls fail(), but would never run, because only the last statement runs without a terminal method; end it with iterate()"
                            .formatted(statements.size()));
        }
    }

    private static Statement normalizeAgain(Statement statement) {
        return statement.withBytecode(new BytecodeNormalizer().normalizeRoot(statement.bytecode()));
    }
}
