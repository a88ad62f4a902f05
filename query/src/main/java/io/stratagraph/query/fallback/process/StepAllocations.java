package io.stratagraph.query.fallback.process;

import io.stratagraph.query.fallback.semantics.Steps;
import io.stratagraph.query.fallback.structure.WorkBudget;
import io.stratagraph.query.plan.value.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.apache.commons.lang3.StringUtils;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.step.Barrier;
import org.apache.tinkerpop.gremlin.process.traversal.step.Mutating;
import org.apache.tinkerpop.gremlin.process.traversal.step.SideEffectCapable;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.WhereTraversalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AsStringGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AsStringLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ConcatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ConjoinStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ConstantStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CountGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CountLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeOtherVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.IdStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.LabelStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.LoopsStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MathStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ReplaceGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ReplaceLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SackStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SelectOneStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SplitGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SplitLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.ProfileSideEffectStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.StringLocalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.SupplyingBarrierStep;
import org.jspecify.annotations.Nullable;

/** Estimates what TinkerPop's steps allocate for one traverser. */
final class StepAllocations {
    /** About the memory of one member of a collection. */
    private static final int MEMBER_BYTES = 64;

    /** A string builder has up to twice its length, and is then copied. */
    private static final int BUILDER_BYTES_PER_CHARACTER = 3;

    private static final long MAX_TEXT_BYTES = (long) BUILDER_BYTES_PER_CHARACTER * Integer.MAX_VALUE;

    /** The kinds of step that may keep their inputs, or something for each. */
    private static final List<Class<?>> COLLECTING_STEPS =
            List.of(Barrier.class, Mutating.class, ReservoirStep.class, SideEffectCapable.class);

    /** Those of {@link #COLLECTING_STEPS} whose state has a constant size. */
    private static final List<Class<?>> CONSTANT_STATE_STEPS = List.of(
            CountGlobalStep.class,
            ProfileSideEffectStep.class,
            RangeGlobalStepContract.class,
            SupplyingBarrierStep.class);

    /**
     * The map steps that emit a value that exists already, or one of constant size. Any other may copy its input and operands,
     * so a step that a later TinkerPop adds is charged too.
     */
    private static final List<Class<?>> NON_COPYING_STEPS = List.of(
            ConstantStep.class,
            CountLocalStep.class,
            EdgeOtherVertexStep.class,
            IdStep.class,
            LabelStep.class,
            LoopsStep.class,
            MathStep.class,
            Mutating.class,
            SackStep.class,
            SelectOneStep.class,
            WhereTraversalStep.WhereStartStep.class);

    private StepAllocations() {}

    static boolean createsValue(Step<?, ?> step) {
        return step instanceof MapStep && !isAnyOf(NON_COPYING_STEPS, step);
    }

    /** Returns the bytes by input value, for a step that collects or whose output can be far larger than its input. */
    static @Nullable ToLongFunction<@Nullable Object> findInputEstimator(Step<?, ?> step) {
        return switch (step) {
            case ReplaceGlobalStep<?, ?> _, ReplaceLocalStep<?, ?> _ -> createReplaceEstimator(step);
            case SplitGlobalStep<?, ?> split -> createMatchEstimator(split.getSeparator(), MEMBER_BYTES);
            case SplitLocalStep<?, ?> split -> createMatchEstimator(split.getSeparator(), MEMBER_BYTES);
            case ConjoinStep<?> join ->
                value -> estimateTextBytes(value)
                        + (long) BUILDER_BYTES_PER_CHARACTER
                                * Values.getItems(value).size()
                                * join.getDelimiter().length();
            case ConcatStep<?> concat ->
                value -> estimateTextBytes(value)
                        * (1 + concat.getLocalChildren().size());
            case AsStringGlobalStep<?, ?> _, AsStringLocalStep<?, ?> _, StringLocalStep<?, ?> _ ->
                StepAllocations::estimateTextBytes;
            default ->
                isAnyOf(COLLECTING_STEPS, step) && !isAnyOf(CONSTANT_STATE_STEPS, step)
                        ? _ -> WorkBudget.BYTES_PER_UNIT
                        : null;
        };
    }

    /** Returns the work units of visiting the direct members of {@code value}. */
    static long countUnits(@Nullable Object value) {
        return switch (value) {
            case String text -> text.length() / MEMBER_BYTES;
            case Collection<?> items -> items.size();
            case BigInteger number -> number.bitLength() / Byte.SIZE;
            case BigDecimal number -> countUnits(number.unscaledValue());
            case null, default -> 0;
        };
    }

    /** Returns the size of {@code value} without what its members refer to. */
    static long estimateShallowBytes(@Nullable Object value) {
        return MEMBER_BYTES
                * switch (value) {
                    case Map<?, ?> map -> 2L * map.size();
                    case Path path -> path.size();
                    case BulkSet<?> items -> items.uniqueSize();
                    case null, default -> 1 + countUnits(value);
                };
    }

    private static long estimateTextBytes(@Nullable Object value) {
        return switch (value) {
            case String text -> (long) BUILDER_BYTES_PER_CHARACTER * text.length();
            case Map.Entry<?, ?> entry -> estimateTextBytes(entry.getKey()) + estimateTextBytes(entry.getValue());
            case BulkSet<?> items -> estimateTextBytes(items.asBulk());
            case Collection<?> _, Map<?, ?> _, Path _ -> sumTextBytes(Values.getItems(value));
            case null, default -> MEMBER_BYTES;
        };
    }

    /** Stops early, because the text of shared members can be exponentially long. */
    private static long sumTextBytes(Collection<?> items) {
        long byteCount = MEMBER_BYTES;
        for (Iterator<?> iterator = items.iterator(); iterator.hasNext() && byteCount < MAX_TEXT_BYTES; ) {
            byteCount += estimateTextBytes(iterator.next());
        }
        return byteCount;
    }

    private static ToLongFunction<@Nullable Object> createReplaceEstimator(Step<?, ?> step) {
        String target = (String) Steps.readArgument(step, "oldChar");
        String replacement = (String) Steps.readArgument(step, "newChar");
        return createMatchEstimator(
                target,
                StringUtils.isEmpty(target) ? 0 : (long) BUILDER_BYTES_PER_CHARACTER * StringUtils.length(replacement));
    }

    /** An empty {@code pattern} matches at every character, and a null one at white space. */
    private static ToLongFunction<@Nullable Object> createMatchEstimator(@Nullable String pattern, long bytesPerMatch) {
        return value -> {
            long byteCount = 0;
            for (Object item : Values.getItems(value)) {
                if (item instanceof String text) {
                    byteCount += text.length() + bytesPerMatch * countMatches(text, pattern);
                }
            }
            return byteCount;
        };
    }

    private static long countMatches(String text, @Nullable String pattern) {
        if (pattern == null) {
            return text.chars().filter(Character::isWhitespace).count();
        }
        return pattern.isEmpty() ? text.length() : StringUtils.countMatches(text, pattern);
    }

    private static boolean isAnyOf(List<Class<?>> types, Step<?, ?> step) {
        return types.stream().anyMatch(type -> type.isInstance(step));
    }
}
