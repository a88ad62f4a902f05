package io.stratagraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the command as a process, in the environment that the launcher sets up. */
class MainTest {
    @TempDir
    private Path directory;

    @Test
    void readsAndPrintsUtf8WithoutALocale() throws Exception {
        assertThat(runCommand(1, "", "user list --users $'M\\xc3\\xbcller'")).startsWith("Müller: no such file");
    }

    @Test
    void refusesAnArgumentThatIsNotUtf8WithAsciiDigitsInAnyLocale() throws Exception {
        assertThat(runCommand(2, "-Duser.language=ar -Duser.country=EG", "user remove $'M\\xfcller' --users absent"))
                .startsWith("Argument 3 is not valid UTF-8");
    }

    @Test
    void failsIfTheResultCannotBeWritten() throws Exception {
        assertThat(runCommand(1, "", "--version >/dev/full")).contains("cannot be written to standard output");
    }

    private String runCommand(int expectedStatus, String javaOptions, String arguments) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                "bash",
                "-c",
                "source \"$0\"; \"$JAVA_HOME/bin/java\" %s %s %s"
                        .formatted(javaOptions, Main.class.getName(), arguments),
                Path.of("../bin/find-java.sh").toAbsolutePath().toString());
        builder.environment().keySet().retainAll(Set.of("PATH"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process =
                builder.directory(directory.toFile()).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
        return output;
    }
}
