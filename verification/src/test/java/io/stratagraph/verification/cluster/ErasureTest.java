package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.model.schema.IndexKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches every file of an idle cluster of real processes for the values that a client has deleted. */
@Tag("cluster")
class ErasureTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    // No four characters repeat, so compression leaves the first occurrence in each block as it is.
    private static final String ID = "q7zk2vx9jw4h";
    private static final String EMAIL = "m3yb8tn5cf1r";
    private static final String OVERWRITTEN = "g6pd0us4ea7l";
    private static final String MEMO = "w2io9hk5zq3x";
    private static final String KEPT = "f8rj1cv6mt0b";
    private static final List<String> DELETED_VALUES = List.of(ID, EMAIL, OVERWRITTEN, MEMO);

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"", "change_feed: {retention: 3s}"})
    void deletedValuesLeaveEveryFile(String feed) throws Exception {
        ClusterLayout small = ClusterLayout.createSmall(1, 3, 2, 3, TestCluster.findFreeBasePort());
        List<String> arguments = Stream.concat(small.nodeArguments().stream(), Stream.of("--erasure-period=3"))
                .toList();
        try (TestCluster cluster = TestCluster.start(
                directory, new ClusterLayout(1, small.shape(), small.basePort(), small.memoryBytes(), arguments))) {
            cluster.applySchema(
                    "indexes: [{property: email, type: string, unique: true}, {property: name, type: text}]\n" + feed);
            assertThatThrownBy(() -> cluster.applySchema("change_feed: {retention: 4s}"))
                    .hasMessageContaining("erasurePeriod=3s");
            GraphTraversalSource g = cluster.connect(0);
            g.addV()
                    .property(T.id, ID)
                    .property("email", EMAIL)
                    .as("dropped")
                    .addV()
                    .property(T.id, "other")
                    .property("email", KEPT)
                    .property("name", OVERWRITTEN)
                    .addE("paid")
                    .to("dropped")
                    .property("memo", MEMO)
                    .iterate();
            waitForFiles(
                    List.of(EMAIL),
                    files -> assertThat(files)
                            .anyMatch(file -> file.matches(".*index1.*sst"))
                            .anyMatch(file -> file.matches(".*storage1.*sst")));

            g.V("other").property("name", "new").V(ID).drop().iterate();

            waitForFiles(DELETED_VALUES, files -> assertThat(files).isEmpty());
        }
        assertThat(findFiles(DELETED_VALUES)).isEmpty();
        assertThat(findFiles(List.of(KEPT))).hasSizeGreaterThanOrEqualTo(5);
    }

    private void waitForFiles(List<String> values, Consumer<List<String>> assertion) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            try {
                assertion.accept(findFiles(values));
                return;
            } catch (AssertionError | NoSuchFileException | UncheckedIOException e) {
                // A file that vanished during the search may have a successor that it missed.
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
            }
            Thread.sleep(500);
        }
    }

    private List<String> findFiles(List<String> values) throws IOException {
        List<String> found = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(path -> !Files.isDirectory(path)).toList()) {
                if (values.stream()
                        .flatMap(ErasureTest::listEncodings)
                        .anyMatch(Files.readString(file, StandardCharsets.ISO_8859_1)::contains)) {
                    found.add(directory.relativize(file).toString());
                }
            }
        }
        return found;
    }

    private static Stream<String> listEncodings(String value) {
        byte[] indexKey = IndexKeys.encodeStringPrefix(IndexKeys.STRING, value);
        return Stream.of(value, new String(indexKey, 1, value.length(), StandardCharsets.ISO_8859_1));
    }
}
