package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.model.value.EquivalenceMap;
import io.stratagraph.model.value.ExactPath;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.configuration2.Configuration;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.CardinalityValueTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.OptionsStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.ProductiveByStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.util.function.Lambda;
import org.jspecify.annotations.Nullable;

/**
 * Checks the bytecode of one request against the allowlists and limits, and reduces it to one dialect: bindings become
 * their values, {@code g.with()} options move out of the bytecode, and TinkerPop 3.7 steps become their 3.8 forms.
 * TinkerPop invokes operators by reflection, so nothing may reach it that did not pass through here.
 */
final class BytecodeNormalizer {
    private enum StepKind {
        READING,
        MUTATING,
        /** May take a reducing operator as its last argument. */
        REDUCING,
        OPTION,
        WHERE,
        /** Compares with its arguments. */
        COMPARING,
        /** Has a form that only TinkerPop 3.7 accepts. */
        LEGACY,
        SORT,
        VALUE_MAP,
        UNSUPPORTED
    }

    private static final Map<String, StepKind> STEP_KINDS = classifySteps();
    private static final Set<String> PLAIN_SOURCES =
            Set.of("withBulk", "withPath", "withSack", "withSideEffect", "withoutStrategies");

    final EmptySelections emptySelections = new EmptySelections();

    private Map<String, Object> options = Map.of();

    private int stepCount;
    private boolean mutating;
    private boolean hasRegex;
    private boolean hasSort;

    boolean isMutating() {
        return mutating;
    }

    boolean hasRegex() {
        return hasRegex;
    }

    Map<String, Object> getOptions() {
        return options;
    }

    /** Removes the option {@code key}, and returns its value or null. */
    @Nullable
    Object removeOption(String key) {
        return options.isEmpty() ? null : options.remove(key);
    }

    Bytecode normalizeRoot(Bytecode bytecode) {
        List<Bytecode.Instruction> sources = bytecode.getSourceInstructions();
        if (!sources.isEmpty()) {
            List<Bytecode.Instruction> original = List.copyOf(sources);
            sources.clear();
            original.forEach(source -> addSource(bytecode, source.getOperator(), source.getArguments()));
        }
        Bytecode normalized = normalizeSteps(bytecode, 0);
        if (hasSort) {
            TieBreakerInserter.insertInto(normalized);
        }
        return normalized;
    }

    private void addSource(Bytecode target, String operator, Object[] arguments) {
        countStep();
        normalizeArguments(arguments, 0);
        if (operator.equals("withStrategies")) {
            addStrategies(target, arguments);
        } else if (operator.equals("with") && arguments.length > 0 && arguments.length <= 2) {
            setOption(String.valueOf(arguments[0]), arguments.length == 2 ? arguments[1] : true);
        } else if (PLAIN_SOURCES.contains(operator)) {
            StepArguments.checkNotFullTextHint(
                    operator.equals("withSideEffect") && arguments.length > 0 ? arguments[0] : null);
            StepArguments.checkComparedOperand(operator, Arrays.asList(arguments));
            Reducer.replaceLastArgument(arguments);
            target.addSource(operator, arguments);
        } else {
            throw StratagraphException.invalidRequest("g." + operator + "() is not supported");
        }
    }

    private void addStrategies(Bytecode target, Object[] arguments) {
        for (Object argument : arguments) {
            if (!(argument instanceof TraversalStrategyProxy<?> strategy)) {
                throw StratagraphException.invalidRequest("withStrategies() takes traversal strategies");
            }
            if (strategy.getStrategyClass() == OptionsStrategy.class) {
                Configuration configuration = strategy.getConfiguration();
                configuration.getKeys().forEachRemaining(key -> setOption(key, configuration.getProperty(key)));
            } else if (!isOptimizationHint(strategy.getStrategyClass())) {
                target.addSource("withStrategies", strategy);
            }
        }
    }

    /** The server selects the optimizations, because several of TinkerPop's change results. One does so on purpose. */
    static boolean isOptimizationHint(Class<?> strategyClass) {
        return TraversalStrategy.OptimizationStrategy.class.isAssignableFrom(strategyClass)
                && strategyClass != ProductiveByStrategy.class;
    }

    private void setOption(String key, Object value) {
        StepArguments.checkNotFullTextHint(key);
        if (options.isEmpty()) {
            options = new HashMap<>();
        }
        options.put(key, value);
    }

    private Bytecode normalizeSteps(Bytecode bytecode, int depth) {
        int optionCount = 0;
        boolean hasLegacyStep = false;
        boolean hasValueMap = false;
        for (Bytecode.Instruction step : bytecode.getStepInstructions()) {
            countStep();
            emptySelections.visitStep(step);
            normalizeArguments(step.getArguments(), depth);
            SuspectMap.resolveArguments(step);
            switch (STEP_KINDS.get(step.getOperator())) {
                case REDUCING -> Reducer.replaceLastArgument(step.getArguments());
                case OPTION -> optionCount++;
                case WHERE -> Arrays.asList(step.getArguments()).forEach(StepArguments::checkWherePredicate);
                case READING -> {}
                case MUTATING -> {
                    mutating = true;
                    emptySelections.countWriteStep();
                }
                case SORT -> hasSort = true;
                case VALUE_MAP -> hasValueMap = true;
                case LEGACY -> hasLegacyStep |= LegacySteps.isLegacy(step);
                case COMPARING -> {
                    if (LegacySteps.isLegacy(step)) {
                        hasLegacyStep = true;
                        StepArguments.checkValueFilter((Bytecode) step.getArguments()[1]);
                    } else {
                        for (Object argument : step.getArguments()) {
                            StepArguments.checkComparedOperand(step.getOperator(), argument);
                            SuspectMap.checkAbsent(argument);
                            StepArguments.checkNotFullTextHint(
                                    step.getOperator().equals("has") ? argument : null);
                        }
                        ElementOperands.resolveElementIds(step);
                    }
                }
                case UNSUPPORTED ->
                    throw StratagraphException.invalidRequest(step.getOperator()
                            + "() is not supported: the server has no GraphComputer and reads or writes no files");
                case null -> throw StratagraphException.invalidRequest("unknown step " + step.getOperator() + "()");
            }
        }
        if (hasValueMap) {
            bytecode.getStepInstructions().replaceAll(BytecodeNormalizer::removeFalseTokenFlag);
        }
        if (optionCount > 1) {
            StepArguments.checkMergeOptions(bytecode.getStepInstructions());
        }
        return hasLegacyStep ? LegacySteps.rewrite(bytecode) : bytecode;
    }

    /** TinkerPop's {@code valueMap(includeTokens, keys)} includes the id and label whatever the flag is. */
    private static Bytecode.Instruction removeFalseTokenFlag(Bytecode.Instruction step) {
        Object[] arguments = step.getArguments();
        if (!step.getOperator().equals("valueMap") || arguments.length == 0 || !Boolean.FALSE.equals(arguments[0])) {
            return step;
        }
        Bytecode replacement = new Bytecode();
        replacement.addStep("valueMap", Arrays.copyOfRange(arguments, 1, arguments.length));
        return replacement.getStepInstructions().getFirst();
    }

    private void countStep() {
        if (++stepCount > QueryLimits.MAX_STEP_COUNT) {
            throw QueryLimits.newLimitError("steps", QueryLimits.MAX_STEP_COUNT);
        }
    }

    private void normalizeArguments(@Nullable Object[] arguments, int depth) {
        for (int index = 0; index < arguments.length; index++) {
            arguments[index] = arguments[index] instanceof String text
                    ? UnicodeText.requireWellFormed(text)
                    : normalizeValue(arguments[index], depth + 1);
        }
    }

    private @Nullable Object normalizeValue(@Nullable Object value, int depth) {
        QueryLimits.checkDepth(depth);
        return switch (value) {
            case null -> null;
            case BigDecimal decimal -> checkScale(decimal);
            case String text -> UnicodeText.requireWellFormed(text);
            case Number _ -> value;
            case Character character ->
                UnicodeText.requireWellFormed(character.toString()).charAt(0);
            case Bytecode child -> normalizeChild(child, depth);
            case P<?> predicate -> normalizePredicate(predicate, depth);
            case Bytecode.Binding<?> binding -> normalizeValue(binding.value(), depth + 1);
            case BulkSet<?> _ -> throw StratagraphException.invalidRequest("a BulkSet is not supported as an argument");
            case Map<?, ?> map -> normalizeMap(map, depth);
            case Set<?> set -> new LinkedHashSet<>(normalizeItems(set, EquivalenceMap.createSet(List.of()), depth));
            case List<?> list -> normalizeItems(list, new ArrayList<>(list.size()), depth);
            case Path path -> normalizePath(path, depth);
            case TraversalStrategyProxy<?> strategy -> normalizeStrategy(strategy, depth);
            case Lambda _ -> throw StratagraphException.invalidRequest("lambdas are not supported");
            default -> value;
        };
    }

    /** Arithmetic on a decimal costs time and memory in proportion to its exponent. */
    private static BigDecimal checkScale(BigDecimal decimal) {
        if (Math.abs((long) decimal.scale()) > QueryLimits.MAX_NUMBER_DIGITS) {
            throw QueryLimits.newLimitError("digits in a number", QueryLimits.MAX_NUMBER_DIGITS);
        }
        return decimal;
    }

    private Bytecode normalizeChild(Bytecode child, int depth) {
        for (Bytecode.Instruction source : child.getSourceInstructions()) {
            if (!source.getOperator().equals(CardinalityValueTraversal.class.getSimpleName())) {
                throw StratagraphException.invalidRequest("a child traversal must be anonymous: start it with __");
            }
            normalizeArguments(source.getArguments(), depth);
        }
        return normalizeSteps(child, depth);
    }

    private P<?> normalizePredicate(P<?> predicate, int depth) {
        String name = predicate.getPredicateName();
        if (predicate instanceof ConnectiveP<?> connective) {
            List<@Nullable Object> operands = new ArrayList<>();
            normalizeItems(connective.getPredicates(), operands, depth);
            return Predicates.create(name, operands);
        }
        if (predicate instanceof NotP<?>) {
            return P.not((P<?>) normalizeValue(predicate.negate(), depth + 1));
        }
        if (name.equals("regex") || name.equals("notRegex")) {
            hasRegex = true;
            return Predicates.create(name, Arrays.asList((Object) predicate.getValue()));
        }
        Object operand = predicate.getValue();
        Object normalized = normalizeValue(operand, depth + 1);
        StepArguments.checkComparedOperand(name, normalized);
        SuspectMap.checkAbsent(normalized);
        return CanonicalPredicate.convert(
                Objects.equals(normalized, operand) ? predicate : Predicates.create(name, Arrays.asList(normalized)));
    }

    private Map<?, ?> normalizeMap(Map<?, ?> map, int depth) {
        Map<@Nullable Object, @Nullable Object> copy = LinkedHashMap.newLinkedHashMap(map.size());
        map.forEach((key, value) -> copy.put(normalizeValue(key, depth + 1), normalizeValue(value, depth + 1)));
        return copy;
    }

    private Path normalizePath(Path path, int depth) {
        Path copy = new ExactPath();
        path.forEach((value, labels) -> copy.extend(normalizeValue(value, depth + 1), labels));
        return copy;
    }

    private Collection<?> normalizeItems(Collection<?> items, Collection<@Nullable Object> copy, int depth) {
        for (Object item : items) {
            copy.add(normalizeValue(item, depth + 1));
        }
        return copy;
    }

    private TraversalStrategyProxy<?> normalizeStrategy(TraversalStrategyProxy<?> strategy, int depth) {
        AllowedClasses.checkStrategy(strategy);
        Configuration configuration = strategy.getConfiguration();
        Map<String, @Nullable Object> normalized = new LinkedHashMap<>();
        configuration
                .getKeys()
                .forEachRemaining(
                        key -> normalized.put(key, normalizeValue(configuration.getProperty(key), depth + 1)));
        return AllowedClasses.createStrategy(strategy.getStrategyClass().getSimpleName(), normalized);
    }

    private static Map<String, StepKind> classifySteps() {
        Map<String, StepKind> kinds = new HashMap<>();
        for (Method method : GraphTraversal.class.getDeclaredMethods()) {
            if (method.getReturnType() == GraphTraversal.class
                    && !method.getName().equals("iterate")) {
                kinds.put(method.getName(), StepKind.READING);
            }
        }
        Statement.MUTATING_STEPS.forEach(name -> kinds.put(name, StepKind.MUTATING));
        List.of("fold", "sack").forEach(name -> kinds.put(name, StepKind.REDUCING));
        kinds.put("option", StepKind.OPTION);
        kinds.put("where", StepKind.WHERE);
        List.of("none", "store", "aggregate").forEach(name -> kinds.put(name, StepKind.LEGACY));
        List.of("V", "E", "is", "has", "hasId", "hasValue").forEach(name -> kinds.put(name, StepKind.COMPARING));
        List.of("io", "read", "write", "program", "pageRank", "peerPressure", "connectedComponent", "shortestPath")
                .forEach(name -> kinds.put(name, StepKind.UNSUPPORTED));
        kinds.put("order", StepKind.SORT);
        kinds.put("valueMap", StepKind.VALUE_MAP);
        return kinds;
    }
}
