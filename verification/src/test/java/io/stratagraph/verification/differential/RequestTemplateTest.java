package io.stratagraph.verification.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.lane.MessageHeader;
import io.stratagraph.front.server.request.RequestCompiler;
import io.stratagraph.front.server.request.RequestTemplates;
import io.stratagraph.front.server.wire.GraphBinaryFormat;
import io.stratagraph.front.server.wire.GraphSonFormat;
import io.stratagraph.front.server.wire.Literal;
import io.stratagraph.front.server.wire.MessageLiterals;
import io.stratagraph.front.server.wire.RequestSyntax;
import io.stratagraph.front.server.wire.WireFormat;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.PlanNode;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.io.binary.GraphBinaryWriter;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.GraphSONMessageSerializerV3;
import org.apache.tinkerpop.gremlin.util.ser.NettyBufferFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Teaches {@link RequestTemplates} a request, replaces some of its literals, and requires that whatever a template binds equals what
 * the decoder and the compiler make of the same bytes. {@code -Dtemplates.seedCount} extends the run.
 */
class RequestTemplateTest {
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final int MAX_TRAINING_COUNT = 40;
    private static final int MUTATION_COUNT = 40;
    private static final int SEEDS_PER_CACHE = 5;

    private static final List<DriverProfile> DRIVERS = Stream.of(
                    "gremlin-java/3.8", "gremlin-python/3.8", "Node.js/22", "gremlin-go/3.8", "gremlin-dotnet/3.7", "")
            .map(userAgent -> DriverProfile.fromUserAgent(userAgent, true))
            .toList();

    private static final List<BiFunction<RandomData, GraphTraversalSource, GraphTraversal<?, ?>>> GENERATORS = List.of(
            (data, g) -> new ReadGenerator(data).generateRead(g),
            (data, g) -> new FlowGenerator(data).generateRead(g),
            (data, g) -> new PatternGenerator(data).generateRead(g),
            (data, g) -> new CorrelatedPathGenerator(data).generateRead(g),
            (data, g) -> new OperandGenerator(data).generateRead(g),
            (data, g) -> new WriteGenerator(data).generateWrite(g),
            (data, g) -> new WriteGenerator(data).generateInsertion(g),
            (data, g) -> new InterleavingGenerator(data).generateWrite(g),
            (data, g) -> new EquivalentFormGenerator(data).generateWrite(g),
            (data, g) -> new AccessPathGenerator(data).generateRead(g),
            (data, g) -> new AccessPathGenerator(data).generateWrite(g));

    private static final List<@Nullable Object> VALUES = Arrays.asList(
            null,
            true,
            (byte) -1,
            (short) 2,
            0,
            1,
            -1,
            20,
            Integer.MIN_VALUE,
            1_234_567_000,
            1_234_567_001,
            0L,
            1L,
            -1L,
            Long.MAX_VALUE,
            11_234_567_000L,
            1.5f,
            0.0,
            -0.0,
            1.0,
            Double.NaN,
            Double.NEGATIVE_INFINITY,
            new BigDecimal("1e20000"),
            "",
            "a",
            "12",
            "~id",
            "name",
            "id",
            "Neptune#fts x",
            "probe1234567000",
            "é😀",
            "€".repeat(341),
            "€".repeat(342),
            "x".repeat(1025),
            new UUID(0, 1),
            new UUID(2, 3),
            Date.from(Instant.ofEpochMilli(5)),
            Date.from(Instant.ofEpochMilli(-1)),
            new Timestamp(7),
            OffsetDateTime.parse("2020-01-01T00:00+02:00"),
            OffsetDateTime.parse("2019-12-31T22:00Z"),
            Duration.ofDays(1),
            T.id,
            List.of(),
            List.of(1, 1L),
            Map.of(),
            Map.of("value", "1"),
            P.gt(1));

    /** What may stand in a script in place of a literal. */
    private static final List<String> SPELLINGS = List.of(
            "0",
            "-0",
            "7",
            "-7",
            "07",
            "0x7",
            "1_0",
            "7L",
            "7n",
            "7.",
            "7.5",
            "-0.0",
            "07.5",
            "7.5.1",
            "7.5f",
            "7e2",
            "7..8",
            "2147483647",
            "2147483648",
            "-2147483648",
            "-2147483649",
            "9223372036854775807",
            "9223372036854775808",
            "-9223372036854775808",
            "1234567000",
            "11234567000",
            "1234567000.0",
            "-",
            "''",
            "'a'",
            "'é😀'",
            "'a\\'b'",
            "'a\"b'",
            "\"a\"",
            "'a\nb'",
            "'a // b'",
            "'a', 'b'",
            "'Neptune#fts x'",
            "'probe1234567000'",
            "'" + "x".repeat(1025) + "'",
            "null",
            "UUID('00000000-0000-0000-0000-00000000000A')",
            "UUID('0-0-0-0-a')",
            "datetime('2020-01-01T00:00:00+02:00')",
            "datetime('2020-02-30T00:00:00Z')",
            "datetime('2020-01-01T00:00:00.123456789-00:30')",
            "datetime('2020-01-01T24:00:00Z')",
            "datetime('2020-01-01')");

    private RequestTemplates templates = new RequestTemplates(TIMEOUT_MILLIS);
    private WireFormat format = GraphBinaryFormat.STANDARD;
    private int boundMutantCount;

    static IntStream getGeneratorIndexes() {
        return IntStream.range(0, GENERATORS.size());
    }

    @ParameterizedTest
    @MethodSource("getGeneratorIndexes")
    void bindsWhatTheCompilerBuildsFromRandomBytecode(int generatorIndex) throws Exception {
        compareRandomBytecode(generatorIndex, 60, this::compareMutants);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V(x, y).local(outE('a').has('time', gte(z)).limit(20).inV()).dedup().has('risk', between(y, z)).count()",
                "g.with('evaluationTimeout', 20).with('materializeProperties', 'tokens').V().has('user', 'email', x)",
                "g.V(x).repeat(out().dedup()).until(hasId(y)).limit(1).path()",
                "g.V([x, y]).out().has('a', within(x, y, z)).has('b', without([z]))",
                "g.V().has('user', 'email', within(x, y, z, 'o', 'p', 'q', 'r', 's', 't', 'u'))",
                "g.V(x).property(single, 'time', z).addE('paid').to(V(y)).property('time', z).count()",
                "g.V(y).property('ip', z).mergeE([(T.label): 'a', (OUT): x, (IN): y]).option(Merge.onCreate, [time: z])",
                "g.mergeV([(T.id): x, email: y]).option(Merge.onCreate, [(T.id): x, email: y]).option(Merge.onMatch, [a: z])",
                "g.addV('a').property(T.id, x).property('b', y).as('v').V(z).property([c: y]).addE('e').from('v')",
                "g.with('isolation', 'snapshot').V(x, y).property('a', z).where(outE().has('b', z)).property('c', z)",
                "g.V(x).fold().coalesce(unfold(), addV('a').property(T.id, x)).property('b', y).property('c', z)"
            })
    void bindsNewValuesOfScriptsAndBytecode(String script) throws Exception {
        for (DriverProfile driver : DRIVERS) {
            for (List<?> values : List.of(List.of("k", "l", "m", "n"), List.of(3, 4, 5, 6), List.of(3L, 4L, 5L, 6L))) {
                for (boolean isScript : List.of(true, false)) {
                    templates = new RequestTemplates(TIMEOUT_MILLIS);
                    byte[] message = encodeQuery(script, values.subList(0, 3), isScript);
                    trainTemplate(message, driver, MAX_TRAINING_COUNT);
                    assertThat(compareMessage(encodeQuery(script, values.subList(1, 4), isScript), driver))
                            .as("isScript=%s values=%s", isScript, values)
                            .isTrue();
                    compareMutants(message, driver, new Random(script.hashCode() + DRIVERS.indexOf(driver)));
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("getGeneratorIndexes")
    void bindsWhatTheCompilerBuildsFromRandomGraphSon(int generatorIndex) throws Exception {
        format = GraphSonFormat.TYPED;
        compareRandomBytecode(generatorIndex, 30, this::compareTextMutants);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.V(%s).outE('a').has('time', gte(%s)).limit(20).inV().has('risk', within(%s, 99)).count() // 5",
                "g.V(%s).property('a', %s).addE('e').property(\"b\", %s).to(V(77))",
                "g.mergeV([(T.id): %s, email: %s]).option(Merge.onMatch, [a: %s])"
            })
    void bindsNewLiteralsInTheTextOfAScript(String pattern) throws Exception {
        List<List<String>> samples = List.of(
                List.of("1", "2", "3", "-40", "500", "6000"),
                List.of("'k'", "'l'", "'m'", "'é'", "'a b'", "'long value'"),
                List.of("3000000000", "1L", "1.5", "-4000000000", "5000000000L", "-0.25"),
                List.of(
                        "\"k\"",
                        "datetime('2021-01-01T00:00:00Z')",
                        "UUID('00000000-0000-0000-0000-000000000001')",
                        "\"other\"",
                        "datetime('2022-03-04T05:06:07.5+01:00')",
                        "UUID('00000000-0000-0000-0000-000000000002')"));
        for (WireFormat newFormat : List.of(GraphBinaryFormat.STANDARD, GraphSonFormat.TYPED)) {
            format = newFormat;
            templates = new RequestTemplates(TIMEOUT_MILLIS);
            for (List<String> sample : samples) {
                DriverProfile driver = DRIVERS.get(pattern.length() % DRIVERS.size());
                trainTemplate(
                        encodeScript(pattern, sample.subList(0, 3)), driver, SEEDS_PER_CACHE * MAX_TRAINING_COUNT);
                assertThat(compareMessage(encodeScript(pattern, sample.subList(3, 6)), driver))
                        .as("sample=%s", sample)
                        .isTrue();
                for (int index = 0; index < 3 * SPELLINGS.size(); index++) {
                    List<String> literals = new ArrayList<>(sample.subList(0, 3));
                    literals.set(index % 3, SPELLINGS.get(index / 3));
                    compareMessage(encodeScript(pattern, literals), driver);
                }
                compareTextMutants(encodeScript(pattern, sample.subList(0, 3)), driver, new Random(1));
            }
        }
    }

    @Test
    void bindsTheMembersOfBindings() throws Exception {
        String script = "g.V(x).mergeV(y).has('a', within(z))";
        Function<Integer, List<?>> createValues = number -> List.of(
                List.of(number, number + 1), Map.of("email", "e" + number), List.of("a" + number, number + 0.5));
        for (WireFormat newFormat : List.of(GraphBinaryFormat.STANDARD, GraphSonFormat.TYPED)) {
            format = newFormat;
            for (DriverProfile driver : DRIVERS) {
                templates = new RequestTemplates(TIMEOUT_MILLIS);
                trainTemplate(encodeQuery(script, createValues.apply(1), true), driver, MAX_TRAINING_COUNT);
                assertThat(compareMessage(encodeQuery(script, createValues.apply(100), true), driver))
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "g.with('idempotencyKey', 'a').V(x).property('b', y)",
                "g.V(x).has('time', lt(datetime()))",
                "g.V(x).has('a', within(1..5000))",
                "g.V(x).tree()",
                "g.with('unknown', 1).V(x)",
                "g.tx().commit()"
            })
    void leavesOtherRequestsToTheDecoder(String script) throws Exception {
        assertThat(trainTemplate(encodeQuery(script, List.of(3, 4, 5), true), DriverProfile.UNKNOWN, 200))
                .isFalse();
    }

    @Test
    void leavesSessionsAndOtherDriversToTheDecoder() throws Exception {
        byte[] inSession =
                encodeRequest(Tokens.OPS_EVAL, Map.of(Tokens.ARGS_GREMLIN, "g.V(1)", Tokens.ARGS_SESSION, "s"));
        assertThat(trainTemplate(inSession, DriverProfile.UNKNOWN, 200)).isFalse();
        byte[] duration = encodeQuery("g.V(x).property('a', y)", List.of(1, Duration.ofDays(1), 2), false);
        assertThat(trainTemplate(duration, DRIVERS.get(0), 200)).isTrue();
        assertThat(trainTemplate(duration, DRIVERS.get(1), 200)).isFalse();
    }

    @Test
    void forgetsTemplatesBeyondItsSize() throws Exception {
        List<byte[]> messages = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            messages.add(encodeQuery("g.V(x).out('%s')".formatted("a".repeat(3000 + index)), List.of(1, 2, 3), true));
            assertThat(trainTemplate(messages.getLast(), DriverProfile.UNKNOWN, MAX_TRAINING_COUNT))
                    .isTrue();
        }
        assertThat(compareMessage(messages.getFirst(), DriverProfile.UNKNOWN)).isFalse();
    }

    private boolean trainTemplate(byte[] message, DriverProfile driver, int maxCount) {
        return IntStream.range(0, maxCount).anyMatch(_ -> compareMessage(message, driver));
    }

    private interface MutantComparison {
        void compareMutants(byte[] message, DriverProfile driver, Random random) throws IOException;
    }

    private void compareRandomBytecode(int generatorIndex, int defaultSeedCount, MutantComparison comparison)
            throws Exception {
        GraphTraversalSource g = AnonymousTraversalSource.traversal().with(EmptyGraph.instance());
        int seedCount = Integer.getInteger("templates.seedCount", defaultSeedCount);
        for (int seed = 0; seed < seedCount; seed++) {
            Bytecode bytecode = GENERATORS
                    .get(generatorIndex)
                    .apply(new RandomData(Slots.hash(seed), false), g)
                    .asAdmin()
                    .getBytecode();
            byte[] message = encodeRequest(Tokens.OPS_BYTECODE, Map.of(Tokens.ARGS_GREMLIN, bytecode));
            DriverProfile driver = DRIVERS.get(seed / SEEDS_PER_CACHE % DRIVERS.size());
            // A few earlier templates stay, so that the trie has branches.
            templates = seed % SEEDS_PER_CACHE == 0 ? new RequestTemplates(TIMEOUT_MILLIS) : templates;
            trainTemplate(message, driver, SEEDS_PER_CACHE * MAX_TRAINING_COUNT);
            comparison.compareMutants(message, driver, new Random(seed));
        }
        assertThat(boundMutantCount).isPositive();
    }

    private void compareMutants(byte[] message, DriverProfile driver, Random random) throws IOException {
        List<Literal> literals;
        try {
            literals = new MessageLiterals(RequestSyntax.of(format), Unpooled.wrappedBuffer(message))
                    .getLiterals().stream()
                            .filter(literal -> literal.form() instanceof Literal.Binary)
                            .toList();
        } catch (RuntimeException _) {
            return;
        }
        for (int count = 0; count < MUTATION_COUNT; count++) {
            // A literal becomes any value, one of its type, or one that the message has elsewhere.
            Map<Literal, @Nullable Object> replacements = new HashMap<>();
            for (int index = random.nextInt(2); index >= 0; index--) {
                Literal target = literals.get(random.nextInt(literals.size()));
                List<?> choices = Stream.concat(
                                VALUES.stream(), literals.stream().map(Literal::value))
                        .filter(count % 4 == 0 ? _ -> true : target.value().getClass()::isInstance)
                        .toList();
                Object value = choices.get(random.nextInt(choices.size()));
                boolean replacesAll = random.nextBoolean();
                literals.stream()
                        .filter(literal ->
                                replacesAll ? literal.value().equals(target.value()) : literal.equals(target))
                        .forEach(literal -> replacements.put(literal, value));
            }
            byte[] mutant = replaceLiterals(message, replacements);
            mutant = count % 10 == 9 ? Arrays.copyOf(mutant, mutant.length - 1 - random.nextInt(16)) : mutant;
            boundMutantCount += compareMessage(mutant, driver) && !Arrays.equals(mutant, message) ? 1 : 0;
        }
    }

    /** Replaces a literal by other text, without regard to the syntax or to the length that precedes a script. */
    private void compareTextMutants(byte[] message, DriverProfile driver, Random random) {
        List<Literal> literals;
        try {
            literals = new MessageLiterals(RequestSyntax.of(format), Unpooled.wrappedBuffer(message)).getLiterals();
        } catch (RuntimeException _) {
            return;
        }
        for (int count = 0; count < 5 * MUTATION_COUNT; count++) {
            Literal target = literals.get(random.nextInt(literals.size()));
            Literal source = literals.get(random.nextInt(literals.size()));
            byte[] text = random.nextBoolean()
                    ? Arrays.copyOfRange(message, source.start(), source.end())
                    : SPELLINGS
                            .get(random.nextInt(SPELLINGS.size()))
                            .replace("'", "")
                            .getBytes(StandardCharsets.UTF_8);
            byte[] mutant = ByteBufUtil.getBytes(Unpooled.buffer()
                    .writeBytes(message, 0, target.start())
                    .writeBytes(text)
                    .writeBytes(message, target.end(), message.length - target.end()));
            boundMutantCount += compareMessage(mutant, driver) && !Arrays.equals(mutant, message) ? 1 : 0;
        }
    }

    private byte[] encodeScript(String pattern, List<String> literals) throws Exception {
        return encodeRequest(Tokens.OPS_EVAL, Map.of(Tokens.ARGS_GREMLIN, pattern.formatted(literals.toArray())));
    }

    private static byte[] replaceLiterals(byte[] message, Map<Literal, @Nullable Object> replacements)
            throws IOException {
        ByteBuf output = Unpooled.buffer();
        int position = 0;
        for (Literal literal : replacements.keySet().stream()
                .sorted(Comparator.comparingInt(Literal::start))
                .toList()) {
            // The type code and the null flag are replaced too.
            output.writeBytes(message, position, literal.start() - 2 - position);
            new GraphBinaryWriter().write(replacements.get(literal), new NettyBufferFactory().create(output));
            position = literal.end();
        }
        return ByteBufUtil.getBytes(output.writeBytes(message, position, message.length - position));
    }

    /** Returns whether a template has matched. The decoder throws if that request is invalid. */
    private boolean compareMessage(byte[] message, DriverProfile driver) {
        ByteBuf content = message.length % 2 == 0
                ? Unpooled.wrappedBuffer(message)
                : Unpooled.directBuffer().writeBytes(message);
        RequestCompiler bound = templates.tryBindRequest(RequestSyntax.of(format), content, driver);
        content.release();
        if (bound != null) {
            RequestCompiler decoded =
                    new RequestCompiler(format.decodeRequest(Unpooled.wrappedBuffer(message), driver), TIMEOUT_MILLIS);
            assertThat(describeRequest(bound)).isEqualTo(describeRequest(decoded));
        }
        return bound != null;
    }

    /** Has everything that the server uses of a request on the executor. The user's role is checked against {@code isMutating}. */
    private static String describeRequest(RequestCompiler compiler) {
        Query query = compiler.getQuery();
        return describeValue(
                Arrays.asList(
                        compiler.getMessage().id(),
                        compiler.getMessage().operation(),
                        compiler.getMessage().byteCount(),
                        compiler.getOptions(),
                        query.isMutating(),
                        query.isExplanation(),
                        query.beginsTransaction(),
                        query.getTransactionEnd(),
                        query.describeShape(),
                        compiler.getCompilation()),
                new IdentityHashMap<>());
    }

    /** Includes the type of each scalar, what lambdas capture, and which of the nodes that need it are the same instance. */
    private static String describeValue(@Nullable Object value, IdentityHashMap<Object, Integer> nodeNumbers) {
        if (value == null) {
            return "null";
        }
        if (value instanceof Collection<?> items) {
            return items.stream()
                    .map(item -> describeValue(item, nodeNumbers))
                    .toList()
                    .toString();
        }
        if (value instanceof Map<?, ?> map) {
            return describeValue(List.of(map.keySet(), map.values()), nodeNumbers);
        }
        if (!(value instanceof Record) && !value.getClass().isHidden()) {
            Object scalar = value instanceof ElementId id ? id.toValue() : value;
            return scalar.getClass().getSimpleName() + ":" + scalar.toString().replaceAll("@\\p{XDigit}+", "");
        }
        List<@Nullable Object> members = new ArrayList<>();
        if (value instanceof PlanNode.Expand || value instanceof PlanNode.Search) {
            nodeNumbers.putIfAbsent(value, nodeNumbers.size());
            members.add(nodeNumbers.get(value));
        }
        for (Field field : value.getClass().getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
                try {
                    members.add(field.get(value));
                } catch (IllegalAccessException e) {
                    throw new LinkageError("Cannot read field=" + field, e);
                }
            }
        }
        return value.getClass().getSimpleName() + describeValue(members, nodeNumbers);
    }

    private byte[] encodeQuery(String script, List<?> values, boolean isScript) throws Exception {
        Map<String, Object> bindings = Map.of("x", values.get(0), "y", values.get(1), "z", values.get(2));
        Map<String, Object> usedBindings = new HashMap<>(bindings);
        usedBindings.keySet().retainAll(List.of(script.split("\\W+")));
        return isScript
                ? encodeRequest(
                        Tokens.OPS_EVAL, Map.of(Tokens.ARGS_GREMLIN, script, Tokens.ARGS_BINDINGS, usedBindings))
                : encodeRequest(
                        Tokens.OPS_BYTECODE, Map.of(Tokens.ARGS_GREMLIN, Query.parseTraversal(script, bindings)));
    }

    private byte[] encodeRequest(String operation, Map<String, Object> arguments) throws Exception {
        RequestMessage.Builder request = RequestMessage.build(operation)
                .overrideRequestId(new UUID(operation.length(), arguments.size()))
                .addArg(Tokens.ARGS_BATCH_SIZE, 64);
        arguments.forEach(request::addArg);
        ByteBuf message = (format instanceof GraphBinaryFormat
                        ? new GraphBinaryMessageSerializerV1()
                        : new GraphSONMessageSerializerV3())
                .serializeRequestAsBinary(request.create(), ByteBufAllocator.DEFAULT);
        Objects.requireNonNull(MessageHeader.readFormat(message));
        byte[] bytes = ByteBufUtil.getBytes(message);
        message.release();
        return bytes;
    }
}
