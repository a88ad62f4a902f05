package io.stratagraph.transaction;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.CompositeValue;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.value.GremlinValues;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the claims that stand for a test of equality on a unique property. Performs no I/O. */
final class UniqueLookups {
    /** More combinations of the operands of a composite index are left to its postings. */
    private static final int MAX_COMBINATION_COUNT = 4096;

    private UniqueLookups() {}

    /** Returns claims of the ready {@code index} whose owners include every match of all {@code filters}, or null. */
    static @Nullable List<ClaimKey> findClaimKeys(IndexDefinition index, List<PropertyFilter> filters) {
        if (!index.unique()) {
            return null;
        }
        List<Collection<?>> operandsByComponent = new ArrayList<>(index.types().size());
        long combinationCount = 1;
        for (int position = 0; position < index.types().size(); position++) {
            Collection<?> operands = findClaimedOperands(index, position, filters);
            if (operands == null) {
                return null;
            }
            operandsByComponent.add(operands);
            combinationCount = Math.min(combinationCount * operands.size(), Integer.MAX_VALUE);
        }
        if (index.isComposite() && combinationCount > MAX_COMBINATION_COUNT) {
            return null;
        }
        List<ClaimKey> claims = new ArrayList<>((int) combinationCount);
        for (Object value : index.isComposite()
                ? CompositeValue.listCombinations(operandsByComponent)
                : operandsByComponent.getFirst()) {
            claims.add(Objects.requireNonNull(index.findClaimKey(value)));
            claims.addAll(listRoundedClaims(index, value));
        }
        return claims;
    }

    /** Returns the operands of the first test for equality of the component at {@code position} that claims can answer, or null. */
    private static @Nullable Collection<?> findClaimedOperands(
            IndexDefinition index, int position, List<PropertyFilter> filters) {
        for (PropertyFilter filter : filters) {
            for (ValuePredicate predicate :
                    filter.key().equals(index.properties().get(position))
                            ? filter.predicates()
                            : List.<ValuePredicate>of()) {
                if (testsEquality(predicate) && haveClaims(index, position, getOperands(predicate))) {
                    return getOperands(predicate);
                }
            }
        }
        return null;
    }

    private static boolean haveClaims(IndexDefinition index, int position, Collection<?> operands) {
        for (Object operand : operands) {
            if (operand == null
                    || !(index.isComposite()
                            ? index.types().get(position).fits(operand)
                            : index.fitsValue(operand) && hasOneClaim(index, operand))) {
                return false;
            }
        }
        return true;
    }

    /** Makes a search that reads postings in place of literal claims conflict with a new owner, as claims would. */
    static void registerLiteralReads(Schema schema, VertexQuery query, ReadSet reads) {
        for (IndexDefinition index : schema.indexes()) {
            if (index.unique() && index.needsRebuild() && query.labels().contains(index.label())) {
                query.filters().stream()
                        .filter(filter -> filter.key().equals(index.getOnlyProperty()))
                        .flatMap(filter -> filter.predicates().stream())
                        .filter(UniqueLookups::testsEquality)
                        .flatMap(predicate -> getOperands(predicate).stream())
                        .filter(Objects::nonNull)
                        .forEach(operand -> registerLiteralRead(index, operand, reads));
            }
        }
    }

    private static void registerLiteralRead(IndexDefinition index, Object operand, ReadSet reads) {
        ClaimKey guard = LiteralUniqueCheck.findGuard(index, operand);
        ClaimKey claim = guard == null ? index.findClaimKey(operand) : guard;
        if (claim != null) {
            reads.addCondition(new ReadCondition.Claim(claim));
        }
    }

    /** Returns the further claims of the values that equal {@code value} after rounding. */
    static List<ClaimKey> listRoundedClaims(IndexDefinition index, Object value) {
        if (!index.types().contains(IndexType.DOUBLE)) {
            return List.of();
        }
        List<?> equalValues = value instanceof CompositeValue composite
                ? listRoundedEquals(index, composite)
                : GremlinValues.listRoundedEquals(value);
        return equalValues.stream()
                .map(index::findClaimKey)
                .filter(Objects::nonNull)
                .toList();
    }

    private static List<CompositeValue> listRoundedEquals(IndexDefinition index, CompositeValue value) {
        if (!value.isComplete() || !index.fitsValue(value)) {
            return List.of();
        }
        List<List<Object>> choices = new ArrayList<>();
        for (Object component : listComponents(value)) {
            List<Object> choice = new ArrayList<>(List.of(component));
            if (index.types().get(choices.size()) == IndexType.DOUBLE) {
                choice.addAll(GremlinValues.listRoundedEquals(component));
            }
            choices.add(choice);
        }
        long combinationCount = choices.stream()
                .mapToLong(List::size)
                .reduce(1, (product, size) -> Math.min(product * size, Integer.MAX_VALUE));
        if (combinationCount > MAX_COMBINATION_COUNT) {
            throw StratagraphException.invalidRequest(
                    "The floats of a value of unique index=%s equal more than maxCombinationCount=%d other values after rounding; use doubles"
                            .formatted(index.getName(), MAX_COMBINATION_COUNT));
        }
        // The first combination is the value itself.
        return CompositeValue.listCombinations(choices).stream().skip(1).toList();
    }

    /** Returns the components of a value that has a claim. */
    static List<Object> listComponents(Object value) {
        return value instanceof CompositeValue composite
                ? composite.components().stream().map(List::getFirst).toList()
                : List.of(value);
    }

    /** A filter compares addresses as strings, as their literal claims do. */
    private static boolean hasOneClaim(IndexDefinition index, Object operand) {
        return operand instanceof String || LiteralUniqueCheck.findGuard(index, operand) == null;
    }

    static boolean testsEquality(ValuePredicate predicate) {
        return predicate.operator() == Operator.EQ || predicate.operator() == Operator.WITHIN;
    }

    static Collection<?> getOperands(ValuePredicate predicate) {
        return predicate.operator() == Operator.EQ ? List.of(predicate.operand()) : (Collection<?>) predicate.operand();
    }
}
