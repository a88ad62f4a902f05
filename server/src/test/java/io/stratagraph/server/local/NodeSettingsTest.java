package io.stratagraph.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeSettingsTest {
    private static final NodeSettings STORED =
            new NodeSettings(0, List.of("--allow-host=a", "--users", "users.txt", "--allow-host=b", "--lanes=1"));

    @Test
    void replacesOnlyTheNamedOptions() {
        assertThat(STORED.mergeArguments(List.of("--lanes=2", "--allow-host=c", "--forward-intents"))
                        .arguments())
                .containsExactly("--allow-host=c", "--users", "users.txt", "--lanes=2", "--forward-intents");
        assertThat(STORED.mergeArguments(List.of("--users=other.txt")).arguments())
                .contains("--users=other.txt")
                .doesNotContain("--users", "users.txt");
    }

    @Test
    void repeatingStoredOptionsChangesNothing() {
        assertThat(STORED.mergeArguments(List.of())).isEqualTo(STORED);
        assertThat(STORED.mergeArguments(List.of("--lanes=1"))).isEqualTo(STORED);
        assertThat(STORED.mergeArguments(STORED.arguments())).isEqualTo(STORED);
    }
}
