package io.stratagraph.front.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.server.wire.WireFormatTest.Format;
import io.stratagraph.query.language.Query;
import java.io.IOException;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.OptionsStrategy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All drivers but Java send each call of {@code withStrategies()}. */
class RepeatedStrategyTest {
    private static final Map<String, Object> OPTIONS = Map.of("idempotencyKey", "key", "evaluationTimeout", 300);

    @ParameterizedTest
    @EnumSource
    void keepsTheOptionsOfEveryStrategyOfBytecode(Format format) throws IOException {
        Bytecode write = new Bytecode();
        OPTIONS.forEach((name, value) -> {
            Bytecode source = new Bytecode();
            source.addSource(
                    "withStrategies", OptionsStrategy.build().with(name, value).create());
            write.getSourceInstructions().addAll(source.getSourceInstructions());
        });
        write.addStep("addV");

        Query query = Query.fromBytecode((Bytecode) format.decodeGremlin(format.encodeRequest(write)));

        assertThat(query.getOptions()).isEqualTo(OPTIONS);
    }

    @Test
    void keepsTheOptionsOfEveryStrategyOfAScript() {
        String script = "g.withStrategies(new OptionsStrategy(idempotencyKey: 'key'))"
                + ".withStrategies(new OptionsStrategy(evaluationTimeout: 300)).addV()";

        assertThat(Query.fromScript(script, Map.of()).getOptions()).isEqualTo(OPTIONS);
    }

    @Test
    void appliesOnlyTheLastOfOtherRepeatedStrategies() {
        String script = "g.withStrategies(new SeedStrategy(seed: 1)).withStrategies(new SeedStrategy(seed: 2)).V()";

        Bytecode read =
                Query.fromScript(script, Map.of()).getStatements().getFirst().bytecode();

        assertThat(read.getSourceInstructions())
                .singleElement()
                .satisfies(source -> assertThat(((TraversalStrategyProxy<?>) source.getArguments()[0])
                                .getConfiguration()
                                .getLong("seed"))
                        .isEqualTo(2));
    }
}
