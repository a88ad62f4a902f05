package io.stratagraph.bench.stress;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestGeneratorTest {
    private static List<StressRequest> generateRequests(long seed) {
        RequestGenerator generator = new RequestGenerator(
                new StressGraph(100), StressRun.readTemplates(), Duration.ofSeconds(30), new SplittableRandom(seed));
        return Stream.generate(generator::generateRequest).limit(200).toList();
    }

    @Test
    void seedDeterminesTheRequests() {
        assertThat(generateRequests(1)).isEqualTo(generateRequests(1)).isNotEqualTo(generateRequests(2));
    }

    @Test
    void requestsHaveNoPlaceholderAndFitTheSizeLimit() {
        for (StressRequest request : generateRequests(3)) {
            assertThat(request.script()).doesNotContainPattern("\\{\\d+}|<<");
            assertThat(new RequestEncoder(request).encodeGraphSon().length).isLessThan(16 << 20);
        }
    }
}
