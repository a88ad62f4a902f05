package io.stratagraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheTest {
    private static final String OUTPUT_OPTION = "-XX:AOTCacheOutput=";
    private static final List<String> OPTIONS = List.of("-Xmx1g");

    @TempDir
    private Path directory;

    @Test
    void recordsUntilACacheExistsAndThenUsesIt() throws IOException {
        assertThat(createOptions("front1", OPTIONS)).isEqualTo(createOptions("front1", OPTIONS));

        Path file = writeCache("front1", OPTIONS);

        assertThat(createOptions("front1", OPTIONS))
                .startsWith("-XX:AOTCache=" + file)
                .endsWith("-Xmx1g");
    }

    @Test
    void replacesOnlyTheNodesOwnCacheAfterAChangeOfItsJarOrOptions() throws IOException {
        Path otherFile = writeCache("front2", OPTIONS);
        Path firstFile = writeCache("front1", OPTIONS);

        Files.writeString(directory.resolve("server.jar"), "next release");
        Path secondFile = writeCache("front1", OPTIONS);
        Path thirdFile = writeCache("front1", List.of("-Xmx40g"));

        assertThat(List.of(firstFile, secondFile, thirdFile, otherFile))
                .filteredOn(Files::exists)
                .containsExactly(thirdFile, otherFile);
    }

    @Test
    void recordsAgainAfterAnInterruptedWrite() throws IOException {
        Path file = writeCache("front1", OPTIONS);
        Files.createFile(Path.of(file + ".config"));

        assertThat(createOptions("front1", OPTIONS)).startsWith(OUTPUT_OPTION + file);
        assertThat(file.getParent()).isEmptyDirectory();
    }

    @Test
    void recordsAgainAfterAProcessWhoseNodeDidNotStart() throws IOException {
        Path file = writeCache("front1", OPTIONS);
        Files.delete(Path.of(file + ".started"));

        assertThat(createOptions("front1", OPTIONS))
                .startsWith(OUTPUT_OPTION + file, "-Dstratagraph.aot.marker=" + file + ".started");
    }

    @Test
    void startsWithoutACacheIfItsDirectoryIsUnusable() throws IOException {
        Files.createFile(directory.resolve("caches"));

        assertThat(createOptions("front1", OPTIONS)).isEqualTo(OPTIONS);
    }

    private List<String> createOptions(String nodeName, List<String> options) {
        return AotCache.addOptions(
                directory.resolve("caches"),
                nodeName,
                directory.resolve("server.jar").toString(),
                options);
    }

    /** Creates the files that a node would write at its start and its exit. */
    private Path writeCache(String nodeName, List<String> options) throws IOException {
        String option = createOptions(nodeName, options).getFirst();
        assertThat(option).startsWith(OUTPUT_OPTION);
        String fileName = option.substring(OUTPUT_OPTION.length());
        Files.createFile(Path.of(fileName + ".started"));
        return Files.createFile(Path.of(fileName));
    }
}
