package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.cli.cluster.ClusterLayout;
import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts of docs/cookbook.md, and compares their results with those on the page. */
@Timeout(180)
@Tag("cluster")
class CookbookTest {
    private static final Pattern RECIPE = Pattern.compile("```groovy\n([^`]*)\n// ([^\n]*)\n```");

    @Test
    void everyScriptReturnsItsDocumentedResult(@TempDir Path directory) throws Exception {
        String page = Files.readString(Path.of("../docs/cookbook.md"));
        List<MatchResult> recipes = RECIPE.matcher(page).results().toList();
        assertThat(recipes).isNotEmpty().hasSize(page.split("```groovy", -1).length - 1);
        try (TestCluster cluster =
                TestCluster.start(directory, ClusterLayout.createSmall(1, 1, 1, 1, TestCluster.findFreeBasePort()))) {
            cluster.applySchema(Files.readString(StockDriver.EXAMPLES.resolve("schema.yaml")));
            HttpProbe http = HttpProbe.of(cluster.getEndpoint(0));
            for (MatchResult recipe : recipes) {
                assertThat(http.query(recipe.group(1)))
                        .as(recipe.group(1))
                        .isEqualTo(HttpProbe.JSON.readTree(recipe.group(2)));
            }
        }
    }
}
