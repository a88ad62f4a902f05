package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right output of a command for one of the README's known issues, and fails the build once it passes. */
@Tag("cluster")
class KnownCommandIssuesTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void takesNoSecondHeaderWithOnlyOtherNamesForData(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("parts.csv"), "user,city\nann,Rome\nshop,owner\nacme,bob\n");

        cluster.runCommand("load", "--id-column=user", file.toString());

        assertThat(cluster.connect(0).V("shop").toList()).isEmpty();
    }
}
