package io.stratagraph.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps the patches of {@code bin/check-deliberate-bugs}, which is too slow for CI, in step with the sources. */
class DeliberateBugsTest {
    @SuppressWarnings("StreamResourceLeak") // JUnit closes the stream.
    static Stream<Path> listPatches() throws IOException {
        return Stream.concat(Files.list(Path.of("deliberate-bugs")), Stream.of(Path.of("next-release.patch")))
                .filter(file -> file.toString().endsWith(".patch"))
                .sorted();
    }

    @ParameterizedTest
    @MethodSource("listPatches")
    void patchStillApplies(Path patchFile) throws Exception {
        Process patch = new ProcessBuilder("patch", "--dry-run", "--force", "-p1", "--directory=..")
                .redirectInput(patchFile.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(patch.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(patch.waitFor()).as("%s: %s", patchFile, output).isZero();
        assertThat(patchFile)
                .content()
                .as("A hunk without an old line applies at its line number, wherever the code has moved")
                .doesNotContainPattern("(?m)^@@ -\\d+,0 ");
    }
}
