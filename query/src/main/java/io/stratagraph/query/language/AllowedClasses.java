package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.configuration2.Configuration;
import org.apache.commons.configuration2.MapConfiguration;
import org.apache.tinkerpop.gremlin.process.computer.traversal.strategy.decoration.VertexProgramStrategy;
import org.apache.tinkerpop.gremlin.process.computer.traversal.strategy.finalization.ComputerFinalizationStrategy;
import org.apache.tinkerpop.gremlin.process.computer.traversal.strategy.optimization.GraphFilterStrategy;
import org.apache.tinkerpop.gremlin.process.computer.traversal.strategy.optimization.MessagePassingReductionStrategy;
import org.apache.tinkerpop.gremlin.process.computer.traversal.strategy.verification.VertexProgramRestrictionStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.GType;
import org.apache.tinkerpop.gremlin.process.traversal.TraversalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MatchStep;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.ConnectiveStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.ElementIdStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.HaltedTraverserStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.OptionsStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.PartitionStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.SeedStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.SubgraphStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.finalization.MatchAlgorithmStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.finalization.ProfileStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.finalization.ReferenceElementStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.AdjacentToIncidentStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.ByModulatorOptimizationStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.CountStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.EarlyLimitStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.FilterRankingStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.GValueReductionStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.IdentityRemovalStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.IncidentToAdjacentStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.InlineFilterStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.LazyBarrierStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.MatchPredicateStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.OrderLimitStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.PathProcessorStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.PathRetractionStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.ProductiveByStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.optimization.RepeatUnrollStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.verification.ComputerVerificationStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.verification.EdgeLabelVerificationStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.verification.LambdaRestrictionStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.verification.ReadOnlyStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.verification.ReservedKeysVerificationStrategy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.verification.StandardVerificationStrategy;
import org.apache.tinkerpop.gremlin.structure.util.detached.DetachedFactory;
import org.apache.tinkerpop.gremlin.structure.util.reference.ReferenceFactory;
import org.jspecify.annotations.Nullable;

/** The only classes that a client can name: traversal strategies and value types. No class is loaded by name. */
public final class AllowedClasses {
    public static final List<Class<?>> STRATEGIES = List.of(
            VertexProgramStrategy.class,
            ComputerFinalizationStrategy.class,
            GraphFilterStrategy.class,
            MessagePassingReductionStrategy.class,
            VertexProgramRestrictionStrategy.class,
            ConnectiveStrategy.class,
            ElementIdStrategy.class,
            HaltedTraverserStrategy.class,
            OptionsStrategy.class,
            PartitionStrategy.class,
            SeedStrategy.class,
            SubgraphStrategy.class,
            MatchAlgorithmStrategy.class,
            ProfileStrategy.class,
            ReferenceElementStrategy.class,
            AdjacentToIncidentStrategy.class,
            ByModulatorOptimizationStrategy.class,
            CountStrategy.class,
            EarlyLimitStrategy.class,
            FilterRankingStrategy.class,
            GValueReductionStrategy.class,
            IdentityRemovalStrategy.class,
            IncidentToAdjacentStrategy.class,
            InlineFilterStrategy.class,
            LazyBarrierStrategy.class,
            MatchPredicateStrategy.class,
            OrderLimitStrategy.class,
            PathProcessorStrategy.class,
            PathRetractionStrategy.class,
            ProductiveByStrategy.class,
            RepeatUnrollStrategy.class,
            ComputerVerificationStrategy.class,
            EdgeLabelVerificationStrategy.class,
            LambdaRestrictionStrategy.class,
            ReadOnlyStrategy.class,
            ReservedKeysVerificationStrategy.class,
            StandardVerificationStrategy.class);

    /** The strategy options that TinkerPop passes to {@code Class.forName}. */
    private static final List<String> CLASS_OPTIONS = List.of("haltedTraverserFactory", "matchAlgorithm");

    private static final Set<String> CLASS_OPTION_VALUES = Set.of(
            DetachedFactory.class.getName(),
            ReferenceFactory.class.getName(),
            MatchStep.CountMatchAlgorithm.class.getName(),
            MatchStep.GreedyMatchAlgorithm.class.getName());

    /** The Java driver of TinkerPop 3.7 adds this option to a strategy. */
    private static final String CLASS_NAME_OPTION = "strategy";

    /** The options of the strategies that hide data, where a misspelled one would expose it to the traversal. */
    private static final Map<Class<?>, List<String>> FILTER_OPTIONS = Map.of(
            SubgraphStrategy.class,
                    List.of(
                            SubgraphStrategy.VERTICES,
                            SubgraphStrategy.EDGES,
                            SubgraphStrategy.VERTEX_PROPERTIES,
                            SubgraphStrategy.CHECK_ADJACENT_VERTICES),
            PartitionStrategy.class,
                    List.of(
                            PartitionStrategy.PARTITION_KEY,
                            PartitionStrategy.WRITE_PARTITION,
                            PartitionStrategy.READ_PARTITIONS,
                            PartitionStrategy.INCLUDE_META_PROPERTIES));

    private static final Map<String, Class<?>> BY_SIMPLE_NAME = indexBySimpleName();

    private AllowedClasses() {}

    /** Returns the class with a simple or qualified {@code name}. The package is ignored: drivers disagree on it. */
    public static Class<?> findClass(String name) {
        Class<?> found = BY_SIMPLE_NAME.get(name.substring(name.lastIndexOf('.') + 1));
        if (found == null) {
            throw StratagraphException.invalidRequest("class " + name + " is not a supported strategy or value type");
        }
        return found;
    }

    /** Returns a description of the strategy {@code name}, which TinkerPop instantiates when the traversal is built. */
    @SuppressWarnings({"unchecked", "rawtypes"})
    public static TraversalStrategyProxy<?> createStrategy(String name, Map<?, ?> options) {
        Class<?> strategyClass = findClass(name);
        if (!TraversalStrategy.class.isAssignableFrom(strategyClass)) {
            throw StratagraphException.invalidRequest("class " + name + " is not a traversal strategy");
        }
        Map<String, Object> copy = new LinkedHashMap<>();
        options.forEach((key, value) -> copy.put(String.valueOf(key), value));
        return new TraversalStrategyProxy(strategyClass, createConfiguration(copy));
    }

    /** Returns {@code options} as literal values. By default, a configuration replaces {@code ${file:...}} by the content of a file. */
    static Configuration createConfiguration(Map<String, ? extends @Nullable Object> options) {
        MapConfiguration configuration = new MapConfiguration(options);
        configuration.setInterpolator(null);
        configuration.setTrimmingDisabled(true);
        return configuration;
    }

    /** Refuses a strategy that needs a GraphComputer or whose options are unknown or name another class. */
    static void checkStrategy(TraversalStrategyProxy<?> strategy) {
        Class<?> strategyClass = strategy.getStrategyClass();
        if (!STRATEGIES.contains(strategyClass) || strategyClass == VertexProgramStrategy.class) {
            throw StratagraphException.invalidRequest(strategyClass.getSimpleName() + " is not supported");
        }
        Configuration configuration = strategy.getConfiguration();
        List<String> knownOptions = FILTER_OPTIONS.get(strategyClass);
        configuration.getKeys().forEachRemaining(option -> {
            if (knownOptions != null && !knownOptions.contains(option) && !option.equals(CLASS_NAME_OPTION)) {
                throw StratagraphException.invalidRequest("%s has no option '%s'; expected one of %s"
                        .formatted(strategyClass.getSimpleName(), option, knownOptions));
            }
        });
        for (String option : CLASS_OPTIONS) {
            Object value = configuration.getProperty(option);
            if (value != null && !CLASS_OPTION_VALUES.contains(value.toString())) {
                throw StratagraphException.invalidRequest("option " + option + " names an unsupported class " + value);
            }
        }
    }

    private static Map<String, Class<?>> indexBySimpleName() {
        Map<String, Class<?>> classes = new HashMap<>();
        STRATEGIES.forEach(strategy -> classes.put(strategy.getSimpleName(), strategy));
        for (GType type : GType.values()) {
            if (type.getType() != null) {
                classes.put(type.getType().getSimpleName(), type.getType());
            }
        }
        return classes;
    }
}
