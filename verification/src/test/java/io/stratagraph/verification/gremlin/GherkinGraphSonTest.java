package io.stratagraph.verification.gremlin;

import java.nio.file.Path;
import org.apache.tinkerpop.gremlin.util.ser.Serializers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link GherkinTest} with GraphSON. It is a class of its own so that the two run in parallel. */
@Tag("cluster")
@Tag("large")
class GherkinGraphSonTest {
    @Test
    void passesEveryScenarioThatIsNotListed(@TempDir Path directory) throws Exception {
        GherkinTest.checkScenarios(Serializers.GRAPHSON_V3, directory);
    }
}
