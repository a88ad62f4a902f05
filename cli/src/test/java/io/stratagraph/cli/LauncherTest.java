package io.stratagraph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code bin/stratagraph} as in a distribution, on the class path of the tests. */
class LauncherTest {
    @ParameterizedTest
    @ValueSource(strings = {"-Xmx256m", "-XX:MaxRAM=512m"})
    void jobInASmallHeapHasAnOldGenerationAndPrintsOnlyItsResult(String javaOption, @TempDir Path root)
            throws Exception {
        createDistribution(root);
        Path errorFile = root.resolve("error");
        ProcessBuilder command = new ProcessBuilder(
                        "bash", root.resolve("bin/stratagraph").toString(), "export", "--version")
                .redirectError(errorFile.toFile());
        command.environment().put("JAVA_HOME", System.getProperty("java.home"));
        command.environment().put("STRATAGRAPH_JAVA_OPTIONS", javaOption + " -XX:+PrintFlagsFinal");

        String output = new String(command.start().getInputStream().readAllBytes(), UTF_8);

        String flags = Files.readString(errorFile);
        assertThat(output).as(flags).startsWith("Stratagraph ").hasLineCount(1);
        assertThat(parseFlag(flags, "MaxNewSize")).isLessThan(parseFlag(flags, "MaxHeapSize") / 2);
    }

    private static void createDistribution(Path root) throws IOException {
        PathUtils.copyDirectory(Path.of("../bin"), root.resolve("bin"));
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(root.resolve("lib")).resolve("tests.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    private static long parseFlag(String flags, String name) {
        Matcher value = Pattern.compile(" " + name + " += (\\d+)").matcher(flags);
        assertThat(value.find()).as(name).isTrue();
        return Long.parseLong(value.group(1));
    }
}
