package io.stratagraph.transaction;

import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.query.VertexQuery;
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
    private UniqueLookups() {}

    /** Returns claims of the ready {@code index} whose owners include every match of {@code filter}, or null. */
    static @Nullable List<ClaimKey> findClaimKeys(IndexDefinition index, PropertyFilter filter) {
        if (!index.unique()) {
            return null;
        }
        for (ValuePredicate predicate : filter.predicates()) {
            List<ClaimKey> claims = testsEquality(predicate) ? findOperandClaims(index, getOperands(predicate)) : null;
            if (claims != null) {
                return claims;
            }
        }
        return null;
    }

    /** Makes a search that reads postings in place of literal claims conflict with a new owner, as claims would. */
    static void registerLiteralReads(Schema schema, VertexQuery query, ReadSet reads) {
        for (IndexDefinition index : schema.indexes()) {
            if (index.unique() && index.needsRebuild() && query.labels().contains(index.label())) {
                query.filters().stream()
                        .filter(filter -> filter.key().equals(index.property()))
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

    private static @Nullable List<ClaimKey> findOperandClaims(IndexDefinition index, Collection<?> operands) {
        List<ClaimKey> claims = new ArrayList<>(operands.size());
        for (Object operand : operands) {
            ClaimKey claim = operand != null && hasOneClaim(index, operand) ? index.findClaimKey(operand) : null;
            if (operand == null || claim == null) {
                return null;
            }
            claims.add(claim);
            claims.addAll(listRoundedClaims(index, operand));
        }
        return claims;
    }

    /** Returns the further claims of the numbers that equal {@code value} after rounding. */
    static List<ClaimKey> listRoundedClaims(IndexDefinition index, Object value) {
        return index.type() != IndexType.DOUBLE
                ? List.of()
                : GremlinValues.listRoundedEquals(value).stream()
                        .map(index::findClaimKey)
                        .filter(Objects::nonNull)
                        .toList();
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
