package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.VertexPropertyIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.configuration2.Configuration;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.jspecify.annotations.Nullable;

/**
 * Fails a request that reads the id of a vertex property, and has among its arguments the number that was its id in release 0.3.0.
 * No comparison would match that number, so a negated one would pass the property that the client means to exclude.
 */
public final class FormerPropertyIdCheck {
    /** Searched only when the first id is read, so that other requests pay nothing. */
    private final List<Bytecode> unsearchedStatements = new ArrayList<>();

    private final Set<Long> numbers = new HashSet<>();

    public void addStatement(Bytecode statement) {
        unsearchedStatements.add(statement);
    }

    /** {@code id} is that of one of the values of {@code idSource}. */
    void checkId(VertexPropertyIds idSource, Object id) {
        if (!unsearchedStatements.isEmpty()) {
            addNumbers(unsearchedStatements);
            unsearchedStatements.clear();
        }
        Long formerId = numbers.isEmpty() ? null : idSource.findHashedId(id);
        if (formerId != null && numbers.contains(formerId)) {
            throw StratagraphException.invalidRequest(
                    "the argument %d is the id that a vertex property had before release 0.4.0; read the id of that property again"
                            .formatted(formerId));
        }
    }

    private void addNumbers(@Nullable Object argument) {
        switch (argument) {
            case Number number -> numbers.add(number.longValue());
            // hasId() compares a string with the text of an id.
            case String text when NumberUtils.isDigits(text) -> numbers.add(NumberUtils.toLong(text, -1));
            case Bytecode traversal ->
                traversal.getInstructions().forEach(step -> addNumbers(Arrays.asList(step.getArguments())));
            case ConnectiveP<?> connective -> addNumbers(connective.getPredicates());
            case NotP<?> negation -> addNumbers(negation.negate());
            case P<?> predicate -> addNumbers(predicate.getValue());
            case Collection<?> items -> items.forEach(this::addNumbers);
            case Map<?, ?> map -> addNumbers(List.of(map.keySet(), map.values()));
            case VertexProperty<?> property -> addNumbers(property.id());
            case TraversalStrategyProxy<?> strategy -> {
                Configuration options = strategy.getConfiguration();
                options.getKeys().forEachRemaining(name -> addNumbers(options.getProperty(name)));
            }
            case null, default -> {}
        }
    }
}
