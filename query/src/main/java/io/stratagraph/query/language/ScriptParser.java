package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.Dates;
import io.stratagraph.query.language.Statement.Terminal;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.CardinalityValueTraversal;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.util.DatetimeHelper;
import org.jspecify.annotations.Nullable;

/**
 * Parses gremlin-lang into bytecode by recursive descent, in linear time.
 *
 * <p>The parser knows the shape of the language (call chains, literals, constants) but not the signatures of steps:
 * those are checked later, exactly as for bytecode from a driver. It therefore accepts a superset of TinkerPop's
 * grammar, such as a binding in any argument position. See journal/decisions/script-parser.md.
 */
final class ScriptParser {
    private static final Map<String, Terminal> TERMINALS = Map.of(
            "iterate", Terminal.TO_LIST,
            "next", Terminal.NEXT,
            "tryNext", Terminal.TRY_NEXT,
            "hasNext", Terminal.HAS_NEXT,
            "toList", Terminal.TO_LIST,
            "toSet", Terminal.TO_SET,
            "toBulkSet", Terminal.TO_BULK_SET,
            "explain", Terminal.EXPLAIN);

    private static final Set<String> COMPARISONS = Set.of("eq", "neq", "lt", "lte", "gt", "gte");
    private static final String MAP_KEY_CONTEXT = "[";

    /** The constants that a binding must not hide in the first argument of a step, or in a map key. */
    private static final Map<String, Set<String>> AMBIGUOUS_NAMES = Map.ofEntries(
            Map.entry("by", Set.of("id", "label", "key", "value", "keys", "values", "asc", "desc", "shuffle")),
            Map.entry("select", Set.of("keys", "values", "first", "last", "all", "mixed")),
            Map.entry("dedup", Set.of("local", "global")),
            Map.entry("has", Set.of("id", "label")),
            Map.entry("property", Set.of("id", "label", "single", "list", "set")),
            Map.entry(MAP_KEY_CONTEXT, Set.of("id", "label", "from", "to", "IN", "OUT")));

    private final ScriptScanner scanner;
    private final ScalarParser scalarParser;
    private final Map<String, ?> bindings;
    private final Function<Statement, @Nullable Object> argumentEvaluator;
    private int depth;
    private int valueCount;

    /** The name of a binding for each of its uses so far. */
    final List<String> bindingUses = new ArrayList<>();

    /** Whether {@code datetime()} or {@code UUID()} has yielded a new value. */
    boolean hasGeneratedLiteral;

    /** Whether {@code datetime()} and {@code UUID()} yield constants that no client writes. */
    boolean usesPlaceholderLiterals;

    ScriptParser(String script, Map<String, ?> bindings, Function<Statement, @Nullable Object> argumentEvaluator) {
        this.scanner = new ScriptScanner(script);
        this.scalarParser = new ScalarParser(scanner);
        this.bindings = bindings;
        this.argumentEvaluator = argumentEvaluator;
    }

    /** Parses the statements one at a time, so that each is evaluated before the arguments of the next. */
    void parseScript(Consumer<Statement> statementConsumer, Consumer<TransactionControl> controlConsumer) {
        do {
            boolean isString = scanner.isAtString();
            if (isString && scanner.readString().isEmpty()) {
                // Drivers probe a server with the script ''.
                scanner.accept(';');
                continue;
            }
            if (isString
                    || !scanner.isAtIdentifier()
                    || !scanner.readIdentifier().equals("g")) {
                throw scanner.newSyntaxError("a statement starts with g; only gremlin-lang is supported, not Groovy");
            }
            TransactionControl control = tryParseTransactionControl();
            if (control != null) {
                scanner.accept(';');
                controlConsumer.accept(control);
            } else {
                Statement statement = parseStatement();
                scanner.accept(';');
                statementConsumer.accept(statement);
            }
        } while (scanner.peek() != ScriptScanner.END);
    }

    private @Nullable TransactionControl tryParseTransactionControl() {
        int start = scanner.getPosition();
        if (!scanner.accept('.')
                || scanner.peek() != 't'
                || !scanner.readIdentifier().equals("tx")) {
            scanner.resetPosition(start);
            return null;
        }
        expectNoArguments();
        scanner.expect('.');
        TransactionControl control = switch (scanner.readIdentifier()) {
            case "begin" -> TransactionControl.BEGIN;
            case "commit" -> TransactionControl.COMMIT;
            case "rollback" -> TransactionControl.ROLLBACK;
            default -> throw scanner.newSyntaxError("expected begin, commit or rollback");
        };
        expectNoArguments();
        return control;
    }

    /** Parses the calls that follow {@code g}. */
    private Statement parseStatement() {
        Bytecode bytecode = new Bytecode();
        Terminal terminal = Terminal.NONE;
        int count = 0;
        boolean asString = false;
        while (scanner.accept('.')) {
            String name = scanner.readIdentifier();
            List<@Nullable Object> arguments = parseArguments(name);
            if (name.equals("toString") && arguments.isEmpty()) {
                asString = true;
            } else if (terminal != Terminal.NONE || asString) {
                throw scanner.newSyntaxError(name + "() cannot follow a terminal method");
            } else if (name.equals("next") && arguments.size() == 1 && arguments.getFirst() instanceof Number amount) {
                terminal = Terminal.NEXT_COUNT;
                count = StepOverloads.convertNumber(name, amount, int.class).intValue();
            } else if (arguments.isEmpty() && TERMINALS.containsKey(name)) {
                terminal = TERMINALS.get(name);
                if (name.equals("iterate") && !bytecode.getStepInstructions().isEmpty()) {
                    bytecode.addStep("discard");
                }
            } else if (name.startsWith("with") && bytecode.getStepInstructions().isEmpty()) {
                SourceInstructions.appendSource(bytecode, name, arguments.toArray());
            } else {
                bytecode.addStep(name, arguments.toArray());
            }
        }
        if (bytecode.getStepInstructions().isEmpty()) {
            throw scanner.newSyntaxError("expected a step such as V() after g");
        }
        return new Statement(bytecode, terminal, count, asString);
    }

    private void expectNoArguments() {
        scanner.expect('(');
        scanner.expect(')');
    }

    private List<@Nullable Object> parseArguments(String methodName) {
        scanner.expect('(');
        if (!methodName.equals("withStrategies") && !methodName.equals("withoutStrategies")) {
            String hiddenConstant = findHiddenConstant(methodName);
            boolean startsWithLiteralMap = scanner.peek() == '[';
            List<@Nullable Object> arguments = parseValues(')');
            if (!startsWithLiteralMap) {
                EmptySelections.replaceEmptyMatch(methodName, arguments);
            }
            // The first of three arguments of has() is a label, and never a constant.
            if (hiddenConstant != null && !(methodName.equals("has") && arguments.size() != 2)) {
                throw newAmbiguityError(hiddenConstant);
            }
            return arguments;
        }
        List<@Nullable Object> strategies = new ArrayList<>();
        do {
            String name = scanner.readIdentifier();
            strategies.add(methodName.equals("withStrategies") ? parseStrategy(name) : AllowedClasses.findClass(name));
        } while (scanner.accept(','));
        scanner.expect(')');
        return strategies;
    }

    /** Returns the next token if it is both a binding and a constant that {@code context} commonly takes. */
    private @Nullable String findHiddenConstant(String context) {
        Set<String> constantNames = bindings.isEmpty() ? null : AMBIGUOUS_NAMES.get(context);
        if (constantNames == null || !scanner.isAtIdentifier()) {
            return null;
        }
        int start = scanner.getPosition();
        String name = scanner.readIdentifier();
        boolean isCall = scanner.peek() == '(';
        scanner.resetPosition(start);
        return !isCall && constantNames.contains(name) && bindings.containsKey(name) ? name : null;
    }

    private StratagraphException newAmbiguityError(String name) {
        return scanner.newSyntaxError(name
                + " can be the binding or the constant here; rename the binding, or qualify the constant, as in T.id");
    }

    private Object parseStrategy(String firstWord) {
        String name = firstWord.equals("new") ? scanner.readIdentifier() : firstWord;
        Map<String, @Nullable Object> options = new LinkedHashMap<>();
        if (scanner.accept('(') && !scanner.accept(')')) {
            do {
                String key = scanner.readIdentifier();
                scanner.expect(':');
                options.put(key, parseValue());
            } while (scanner.accept(','));
            scanner.expect(')');
        }
        return AllowedClasses.createStrategy(name, options);
    }

    private List<@Nullable Object> parseValues(char closingSymbol) {
        List<@Nullable Object> values = new ArrayList<>(4);
        if (!scanner.accept(closingSymbol)) {
            do {
                values.add(parseValue());
            } while (scanner.accept(',') && scanner.peek() != ')');
            scanner.expect(closingSymbol);
        }
        return values;
    }

    private @Nullable Object parseValue() {
        QueryLimits.checkDepth(++depth);
        QueryLimits.checkValueCount(++valueCount);
        Object value;
        if (scanner.isAtString() || scanner.isAtNumber()) {
            value = scalarParser.parseScalarOrRange();
        } else if (scanner.accept('[')) {
            value = parseListOrMap();
        } else if (scanner.accept('{')) {
            value = new LinkedHashSet<>(parseValues('}'));
        } else if (scanner.isAtIdentifier()) {
            value = parseNamedValue(scanner.readIdentifier());
        } else {
            throw scanner.newSyntaxError("expected a value");
        }
        depth--;
        return value;
    }

    private Object parseListOrMap() {
        if (scanner.accept(']')) {
            return new ArrayList<>();
        }
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        if (scanner.accept(':')) {
            scanner.expect(']');
            return map;
        }
        Object first = parseMapKey();
        if (!scanner.accept(':')) {
            List<@Nullable Object> items = new ArrayList<>();
            items.add(first);
            while (scanner.accept(',')) {
                items.add(parseValue());
            }
            scanner.expect(']');
            return items;
        }
        map.put(first, parseValue());
        while (scanner.accept(',')) {
            Object key = parseMapKey();
            scanner.expect(':');
            map.put(key, parseValue());
        }
        scanner.expect(']');
        return map;
    }

    /** A bare word before a colon is a string; in parentheses it is a constant or a binding. */
    private @Nullable Object parseMapKey() {
        if (scanner.accept('(')) {
            String hiddenConstant = findHiddenConstant(MAP_KEY_CONTEXT);
            if (hiddenConstant != null) {
                throw newAmbiguityError(hiddenConstant);
            }
            Object key = parseValue();
            scanner.expect(')');
            return key;
        }
        if (scanner.isAtIdentifier()) {
            int start = scanner.getPosition();
            String word = scanner.readIdentifier();
            if (scanner.peek() == ':' && !(ScriptConstants.find(word) instanceof Number)) {
                return word;
            }
            scanner.resetPosition(start);
        }
        return parseValue();
    }

    private @Nullable Object parseNamedValue(String name) {
        if (scanner.peek() == '(') {
            return parseCall(name);
        }
        if (scanner.peek() == '.') {
            return name.equals("g") ? evaluateArgument(parseStatement()) : parseQualifiedValue(name);
        }
        if (name.equals("null")) {
            return null;
        }
        // A binding hides an unqualified constant, so that "id", "label" and "value" can be binding names.
        Object constant = ScriptConstants.find(name);
        if (bindings.containsKey(name) && (constant == null || constant instanceof Enum)) {
            chargeBinding(bindings.get(name));
            bindingUses.add(name);
            return bindings.get(name);
        }
        if (constant == null) {
            throw scanner.newSyntaxError("no binding or constant is named " + name);
        }
        return constant;
    }

    /** Each use of a collection copies it. */
    private void chargeBinding(@Nullable Object value) {
        QueryLimits.checkValueCount(++valueCount);
        switch (value) {
            case Collection<?> items -> items.forEach(this::chargeBinding);
            case Map<?, ?> map -> {
                map.keySet().forEach(this::chargeBinding);
                map.values().forEach(this::chargeBinding);
            }
            case Bytecode _, P<?> _, Bytecode.Binding<?> _ ->
                throw scanner.newSyntaxError("a binding must be a value, not a traversal or a predicate");
            case null, default -> {}
        }
    }

    private @Nullable Object evaluateArgument(Statement statement) {
        if (statement.terminal() == Terminal.NONE) {
            throw scanner.newSyntaxError("a child traversal must be anonymous: start it with __ instead of g");
        }
        return argumentEvaluator.apply(statement);
    }

    private Object parseQualifiedValue(String qualifier) {
        scanner.expect('.');
        String name = scanner.readIdentifier();
        if (qualifier.equals("__")) {
            return parseChildTraversal(name, parseArguments(name));
        }
        if (qualifier.equals("P") || qualifier.equals("TextP")) {
            return parsePredicateChain(createPredicate(name, parseArguments(name)));
        }
        if (qualifier.equals("VertexProperty") && name.equals("Cardinality")) {
            return parseQualifiedValue(name);
        }
        if (qualifier.equals("Cardinality") && scanner.peek() == '(') {
            return parseCall(name);
        }
        Object constant = ScriptConstants.find(qualifier + "." + name);
        if (constant == null) {
            throw scanner.newSyntaxError("no constant is named " + qualifier + "." + name);
        }
        return constant;
    }

    private Object parseCall(String name) {
        List<@Nullable Object> arguments = parseArguments(name);
        boolean unary = arguments.size() == 1;
        if (Predicates.isPredicateName(name) || (name.equals("not") && unary && arguments.getFirst() instanceof P)) {
            return parsePredicateChain(createPredicate(name, arguments));
        }
        return switch (name) {
            case "datetime", "DateTime", "UUID" -> createTypedLiteral(name, arguments);
            case "single", "list", "set" -> {
                if (!unary) {
                    throw scanner.newSyntaxError(name + "() takes one value");
                }
                yield new Bytecode(CardinalityValueTraversal.class.getSimpleName(), name, arguments.getFirst());
            }
            default -> parseChildTraversal(name, arguments);
        };
    }

    private P<?> createPredicate(String name, List<@Nullable Object> arguments) {
        if (COMPARISONS.contains(name) && arguments.size() != 1) {
            throw scanner.newSyntaxError(name + "() takes one value; within() and without() take several");
        }
        if (StepArguments.containsTraversal(arguments)) {
            throw scanner.newSyntaxError(name + "() takes values and runs no traversal; compare results with where()");
        }
        if (name.equals("typeOf") && arguments.size() == 1) {
            // These three type names have another meaning everywhere else.
            Object type = arguments.getFirst();
            if (type == null || type == VertexProperty.Cardinality.list || type == VertexProperty.Cardinality.set) {
                arguments.set(0, ScriptConstants.find("GType." + type));
            }
        }
        return Predicates.create(name, arguments);
    }

    private Object createTypedLiteral(String typeName, List<@Nullable Object> arguments) {
        boolean uuid = typeName.equals("UUID");
        if (arguments.isEmpty()) {
            hasGeneratedLiteral = true;
            if (usesPlaceholderLiterals) {
                return uuid ? new UUID(Long.MIN_VALUE, Long.MIN_VALUE) : OffsetDateTime.MIN;
            }
            return uuid ? UUID.randomUUID() : DatetimeHelper.datetime();
        }
        if (arguments.size() != 1 || !(arguments.getFirst() instanceof String text)) {
            throw scanner.newSyntaxError(typeName + "() takes one string");
        }
        try {
            return uuid ? parseUuid(text) : Dates.parse(text);
        } catch (IllegalArgumentException e) {
            throw scanner.newSyntaxError("invalid argument of " + typeName + "(): " + e.getMessage());
        }
    }

    /** {@link UUID#fromString} pads a group that is too short, and truncates one that is too long. */
    private static UUID parseUuid(String text) {
        UUID uuid = UUID.fromString(text);
        if (!uuid.toString().equalsIgnoreCase(text)) {
            throw new IllegalArgumentException("a UUID has groups of 8, 4, 4, 4 and 12 digits");
        }
        return uuid;
    }

    private Bytecode parseChildTraversal(String firstStep, List<@Nullable Object> firstArguments) {
        Bytecode child = new Bytecode();
        child.addStep(firstStep, firstArguments.toArray());
        while (scanner.accept('.')) {
            String name = scanner.readIdentifier();
            child.addStep(name, parseArguments(name).toArray());
        }
        return child;
    }

    private P<?> parsePredicateChain(P<?> first) {
        P<?> predicate = first;
        for (int nesting = depth; scanner.accept('.'); ) {
            String name = scanner.readIdentifier();
            List<@Nullable Object> arguments = parseArguments(name);
            if (!name.equals(predicate.getPredicateName())) {
                QueryLimits.checkDepth(++nesting);
            }
            if (name.equals("negate") && arguments.isEmpty()) {
                predicate = predicate.negate();
            } else if (name.equals("and") || name.equals("or")) {
                arguments.addFirst(predicate);
                predicate = Predicates.create(name, arguments);
            } else {
                throw scanner.newSyntaxError("expected and(), or() or negate() after a predicate");
            }
        }
        return predicate;
    }
}
