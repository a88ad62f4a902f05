package io.stratagraph.query.language;

import io.stratagraph.model.value.CanonicalValues;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.configuration2.ConfigurationConverter;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.jspecify.annotations.Nullable;

/**
 * Hashes statements and their arguments, leaving out what drivers and serializers choose freely: the type of a number or
 * date, the order within a map, a set or {@code within()}, and everything of an element but its id.
 *
 * <p>Digests are stored with idempotency keys, so a change of the encoding refuses resends across an upgrade.
 */
final class QueryDigest {
    private static final int DIGEST_BYTES = 16;

    private final MessageDigest digest;

    private QueryDigest() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
    }

    static String computeDigest(Object value) {
        return Base64.getEncoder().withoutPadding().encodeToString(hashValue(value));
    }

    private static byte[] hashValue(@Nullable Object value) {
        QueryDigest hasher = new QueryDigest();
        hasher.addValue(value);
        return Arrays.copyOf(hasher.digest.digest(), DIGEST_BYTES);
    }

    private void addValue(@Nullable Object value) {
        switch (value) {
            case null -> addText('0', "");
            case String _, Character _ -> addText('s', value.toString());
            case Number number -> addText('n', formatNumber(number));
            case Enum<?> token -> addText('t', token.getDeclaringClass().getSimpleName() + "." + token.name());
            case ByteBuffer bytes -> addBytes('y', bytes.duplicate());
            case byte[] bytes -> addBytes('y', ByteBuffer.wrap(bytes));
            case Statement statement when statement.returnsAllResults() -> addValue(statement.bytecode());
            case Statement statement ->
                addSequence(
                        'S',
                        List.of(statement.bytecode(), statement.terminal(), statement.count(), statement.asString()));
            case Bytecode bytecode ->
                addSequence('B', List.of(bytecode.getSourceInstructions(), bytecode.getStepInstructions()));
            case Bytecode.Instruction step ->
                addSequence('I', List.of(step.getOperator(), Arrays.asList(step.getArguments())));
            case P<?> predicate -> addPredicate(predicate);
            case TraversalStrategyProxy<?> strategy ->
                addSequence(
                        'G',
                        List.of(
                                strategy.getStrategyClass().getSimpleName(),
                                ConfigurationConverter.getMap(strategy.getConfiguration())));
            case Element element -> addSequence('E', Arrays.asList(element.id()));
            case Property<?> property -> addSequence('R', Arrays.asList(property.key(), property.value()));
            case Map.Entry<?, ?> entry -> addSequence('K', Arrays.asList(entry.getKey(), entry.getValue()));
            case Map<?, ?> map -> addUnordered('M', map.entrySet());
            case Set<?> set -> addUnordered('U', set);
            case Collection<?> items -> addSequence('L', items);
            case Object _ when SuspectMap.isSuspect(value) -> addValue(Map.of());
            default -> addText('o', CanonicalValues.canonicalize(value).toString());
        }
    }

    private void addPredicate(P<?> predicate) {
        addText('p', predicate.getPredicateName());
        if (predicate instanceof ConnectiveP<?> connective) {
            addValue(connective.getPredicates());
        } else if (predicate instanceof NotP<?>) {
            addValue(predicate.negate());
        } else if ((Object) predicate.getBiPredicate() instanceof Contains
                && predicate.getValue() instanceof Collection<?> members) {
            addUnordered('U', members);
        } else {
            addValue(predicate.getValue());
        }
    }

    /** A float counts as its decimal text, which is what GraphSON carries. */
    private static String formatNumber(Number number) {
        return Double.isFinite(number.doubleValue())
                ? new BigDecimal(number.toString()).stripTrailingZeros().toString()
                : number.toString();
    }

    private void addSequence(char tag, Collection<?> items) {
        addHeader(tag, items.size());
        items.forEach(this::addValue);
    }

    private void addUnordered(char tag, Collection<?> items) {
        addHeader(tag, items.size());
        items.stream().map(QueryDigest::hashValue).sorted(Arrays::compare).forEach(digest::update);
    }

    private void addText(char tag, String text) {
        addBytes(tag, ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8)));
    }

    private void addBytes(char tag, ByteBuffer bytes) {
        addHeader(tag, bytes.remaining());
        digest.update(bytes);
    }

    private void addHeader(char tag, int length) {
        digest.update(ByteBuffer.allocate(Character.BYTES + Integer.BYTES)
                .putChar(tag)
                .putInt(length)
                .flip());
    }
}
