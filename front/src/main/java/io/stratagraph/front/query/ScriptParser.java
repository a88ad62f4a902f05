package io.stratagraph.front.query;

import io.stratagraph.front.query.Statement.Terminal;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.CardinalityValueTraversal;
import org.apache.tinkerpop.gremlin.util.DatetimeHelper;
import org.jspecify.annotations.Nullable;

/**
 * Parses gremlin-lang into bytecode by recursive descent, in linear time.
 *
 * <p>The parser knows the shape of the language (call chains, literals, constants) but not the signatures of steps:
 * those are checked later, exactly as for bytecode from a driver. It therefore accepts a superset of TinkerPop's
 * grammar, such as a binding in any argument position. See journal/script-parser.md.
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

    private final ScriptScanner scanner;
    private final Map<String, ?> bindings;
    private final StatementEvaluator evaluator;
    private int depth;
    private long rangeItemCount;
    private int valueCount;

    ScriptParser(String script, Map<String, ?> bindings, StatementEvaluator evaluator) {
        this.scanner = new ScriptScanner(script);
        this.bindings = bindings;
        this.evaluator = evaluator;
    }

    /** Parses the statements one at a time, so that each is evaluated before the arguments of the next. */
    void parseScript(Consumer<TransactionControl> controlConsumer) {
        do {
            if (scanner.isAtString() && scanner.readString().isEmpty()) {
                // Drivers probe a server with the script ''.
                scanner.accept(';');
                continue;
            }
            if (!scanner.isAtIdentifier() || !scanner.readIdentifier().equals("g")) {
                throw scanner.newSyntaxError("a statement starts with g; only gremlin-lang is supported, not Groovy");
            }
            TransactionControl control = tryParseTransactionControl();
            if (control != null) {
                scanner.accept(';');
                controlConsumer.accept(control);
            } else {
                Statement statement = parseStatement();
                scanner.accept(';');
                evaluator.evaluateStatement(statement, scanner.peek() == ScriptScanner.END);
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
            } else if (name.equals("next") && arguments.size() == 1 && arguments.getFirst() instanceof Integer amount) {
                terminal = Terminal.NEXT_COUNT;
                count = amount;
            } else if (arguments.isEmpty() && TERMINALS.containsKey(name)) {
                terminal = TERMINALS.get(name);
                if (name.equals("iterate") && !bytecode.getStepInstructions().isEmpty()) {
                    bytecode.addStep("discard");
                }
            } else if (name.startsWith("with") && bytecode.getStepInstructions().isEmpty()) {
                bytecode.addSource(name, arguments.toArray());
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
            return parseValues(')');
        }
        List<@Nullable Object> strategies = new ArrayList<>();
        do {
            String name = scanner.readIdentifier();
            strategies.add(methodName.equals("withStrategies") ? parseStrategy(name) : AllowedClasses.findClass(name));
        } while (scanner.accept(','));
        scanner.expect(')');
        return strategies;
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
            } while (scanner.accept(','));
            scanner.expect(closingSymbol);
        }
        return values;
    }

    private @Nullable Object parseValue() {
        QueryLimits.checkDepth(++depth);
        QueryLimits.checkValueCount(++valueCount);
        Object value;
        if (scanner.isAtString() || scanner.isAtNumber()) {
            value = parseScalar();
            value = scanner.acceptRangeOperator() ? createRange(value, parseScalar()) : value;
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

    private Object parseScalar() {
        return scanner.isAtNumber() ? scanner.readNumber() : scanner.readString();
    }

    private List<Object> createRange(Object first, Object last) {
        List<Object> items = new ArrayList<>();
        if (first instanceof Integer start && last instanceof Integer end) {
            forEachInRange(start, end, items::add);
        } else if (first instanceof String start
                && last instanceof String end
                && !start.isEmpty()
                && start.length() == end.length()
                && start.regionMatches(0, end, 0, start.length() - 1)) {
            String prefix = start.substring(0, start.length() - 1);
            rangeItemCount += (long) prefix.length() * Math.abs(start.compareTo(end));
            forEachInRange(
                    start.charAt(prefix.length()),
                    end.charAt(prefix.length()),
                    character -> items.add(prefix + Character.toString(character)));
        } else {
            throw scanner.newSyntaxError(
                    "a range takes two integers, or two strings that differ in the last character");
        }
        return items;
    }

    private void forEachInRange(int start, int end, Consumer<Integer> action) {
        long itemCount = Math.abs((long) end - start) + 1;
        rangeItemCount += itemCount;
        if (rangeItemCount > QueryLimits.MAX_RANGE_ITEMS) {
            throw QueryLimits.newLimitError("items in range literals", QueryLimits.MAX_RANGE_ITEMS);
        }
        for (int offset = 0; offset < itemCount; offset++) {
            action.accept(start <= end ? start + offset : start - offset);
        }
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
            Object key = parseValue();
            scanner.expect(')');
            return key;
        }
        if (scanner.isAtIdentifier()) {
            int start = scanner.getPosition();
            String word = scanner.readIdentifier();
            if (scanner.peek() == ':') {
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
        if (bindings.containsKey(name)) {
            chargeBinding(bindings.get(name));
            return bindings.get(name);
        }
        Object constant = ScriptConstants.find(name);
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
        return evaluator.evaluateArgument(statement);
    }

    private Object parseQualifiedValue(String qualifier) {
        scanner.expect('.');
        String name = scanner.readIdentifier();
        if (qualifier.equals("__")) {
            return parseChildTraversal(name, parseArguments(name));
        }
        if (qualifier.equals("P") || qualifier.equals("TextP")) {
            return parsePredicateChain(Predicates.create(name, parseArguments(name)));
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
            return parsePredicateChain(Predicates.create(name, arguments));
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

    private Object createTypedLiteral(String typeName, List<@Nullable Object> arguments) {
        boolean uuid = typeName.equals("UUID");
        if (arguments.isEmpty()) {
            return uuid ? UUID.randomUUID() : DatetimeHelper.datetime();
        }
        if (arguments.size() != 1 || !(arguments.getFirst() instanceof String text)) {
            throw scanner.newSyntaxError(typeName + "() takes one string");
        }
        try {
            return uuid ? UUID.fromString(text) : DatetimeHelper.parse(text);
        } catch (IllegalArgumentException | DateTimeParseException e) {
            throw scanner.newSyntaxError("invalid argument of " + typeName + "(): " + e.getMessage());
        }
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
