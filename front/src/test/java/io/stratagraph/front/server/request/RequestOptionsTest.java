package io.stratagraph.front.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.server.wire.WireRequest;
import java.util.Map;
import java.util.UUID;
import org.apache.commons.configuration2.MapConfiguration;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.decoration.OptionsStrategy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestOptionsTest {
    private static final RequestOptions DEFAULTS = parseOptions(Map.of(), Map.of());

    @ParameterizedTest
    @CsvSource({
        "idempotencykey, idempotencyKey",
        "idempotency_key, idempotencyKey",
        "Idempotency-Key, idempotencyKey",
        "idempotency.key, idempotencyKey",
        "idempotentKey, idempotencyKey",
        "stratagraph.batchSize, batchSize",
        "timeout, evaluationTimeout",
        "evaluation.timeout, evaluationTimeout",
        "materialiseProperties, materializeProperties"
    })
    void refusesUnknownNameAndGivesTheNearest(String name, String nearest) {
        assertThatThrownBy(() -> parseOptions(Map.of(), Map.of(name, 1)))
                .hasMessage("INVALID_REQUEST: unknown option '%s'; the nearest is '%s'", name, nearest);
        assertThatThrownBy(() -> parseOptions(Map.of(name, 1), Map.of()))
                .hasMessage("INVALID_REQUEST: unknown request argument '%s'; the nearest is '%s'", name, nearest);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Neptune#repeatMode", "aerospike.graph.parallelize", "allow-filtering", "requestId", "userAgent"
            })
    void ignoresHintsOfOtherVendorsAndOptionsOfDrivers(String name) {
        assertThat(parseOptions(Map.of(name, "x"), Map.of(name, "x"))).isEqualTo(DEFAULTS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "gremlin",
                "aliases",
                "bindings",
                "language",
                "session",
                "accept",
                "manageTransaction",
                "maintainStateAfterException"
            })
    void acceptsProtocolArgumentOnlyInTheRequest(String name) {
        assertThat(parseOptions(Map.of(name, "x"), Map.of())).isEqualTo(DEFAULTS);
        assertThatThrownBy(() -> parseOptions(Map.of(), Map.of(name, "x"))).hasMessageContaining("unknown option");
    }

    @Test
    void appliesTimeoutUnderItsEarlierNameAndRoundsItUp() {
        assertThat(parseOptions(Map.of("scriptEvaluationTimeout", 7), Map.of()).timeoutMillis())
                .isEqualTo(7);
        assertThat(parseOptions(Map.of("evaluationTimeout", 0.5), Map.of()).timeoutMillis())
                .isOne();
        assertThatThrownBy(() -> parseOptions(Map.of("evaluationTimeout", Double.NaN), Map.of()))
                .hasMessageContaining("must be an integer");
    }

    @Test
    void refusesTwoDifferentIdempotencyKeys() {
        assertThat(parseOptions(Map.of("idempotencyKey", "1"), Map.of("idempotencyKey", 1))
                        .idempotencyKey())
                .isEqualTo("1");
        assertThatThrownBy(() -> parseOptions(Map.of("idempotencyKey", "a"), Map.of("idempotencyKey", "b")))
                .hasMessageContaining("different values of idempotencyKey");
    }

    @ParameterizedTest
    @ValueSource(strings = {"asOf", "tenant", "traceparent"})
    void refusesAnUnknownOptionInTheBytecodeOfARead(String name) {
        Bytecode read = new Bytecode();
        read.addSource(
                "withStrategies",
                new TraversalStrategyProxy<>(OptionsStrategy.class, new MapConfiguration(Map.of(name, "x"))));
        read.addStep("V");
        WireRequest message = new WireRequest(UUID.randomUUID(), "bytecode", Map.of("gremlin", read), 0);

        assertThatThrownBy(new RequestCompiler(message, 30_000)::getOptions)
                .hasMessageStartingWith("INVALID_REQUEST: unknown option '%s'", name);
    }

    @Test
    void refusesUnknownIsolation() {
        assertThat(parseOptions(Map.of(), Map.of("isolation", "serializable"))).isEqualTo(DEFAULTS);
        assertThatThrownBy(() -> parseOptions(Map.of(), Map.of("isolation", "none")))
                .hasMessageContaining("isolation must be");
    }

    private static RequestOptions parseOptions(Map<String, Object> arguments, Map<String, Object> queryOptions) {
        return RequestOptions.parse(arguments, queryOptions, 30_000);
    }
}
