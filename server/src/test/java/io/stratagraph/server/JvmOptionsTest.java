package io.stratagraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.NodeRole;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class JvmOptionsTest {
    @ParameterizedTest
    @EnumSource
    void selectsG1WithOneProcessor(NodeRole role) throws Exception {
        assertThat(readEffectiveFlags(role, "-XX:ActiveProcessorCount=1")).contains("-XX:+UseG1GC");
    }

    @Test
    void limitsInliningOnFrontServers() throws Exception {
        assertThat(readEffectiveFlags(NodeRole.FRONT)).contains("-XX:MaxInlineLevel=9");
    }

    @Test
    void unloadsNoClassesInMarkingCyclesAndLeavesRoomForThem() throws Exception {
        assertThat(readEffectiveFlags(NodeRole.FRONT, "-XX:ActiveProcessorCount=2"))
                .contains(
                        "-XX:-ClassUnloadingWithConcurrentMark",
                        "-XX:MetaspaceSize=536870912",
                        "-XX:ReservedCodeCacheSize=536870912");
    }

    @Test
    void keepsTheCollectorThatTheOperatorSelects() throws Exception {
        assertThat(readEffectiveFlags(NodeRole.STORAGE, "-Xmx128m", "-XX:+UseParallelGC"))
                .contains("-XX:+UseParallelGC")
                .doesNotContain("-XX:+UseG1GC");
    }

    @ParameterizedTest
    @CsvSource({"-Xmx128m", "-Xmx131072K", "-XX:MaxHeapSize=134217728"})
    void sizesTheGenerationsFromTheLastHeapOption(String option) throws Exception {
        assertThat(readEffectiveFlags(NodeRole.STORAGE, "-XX:ActiveProcessorCount=2", "-Xmx8g", option))
                .contains("-XX:MaxHeapSize=134217728", "-XX:InitialHeapSize=134217728", "-XX:MaxNewSize=33554432");
    }

    @ParameterizedTest
    @CsvSource({"--name front --role storage, STORAGE", "--role=INDEX --port 1, INDEX", "--help, FRONT"})
    void findsTheRoleAmongTheArguments(String arguments, NodeRole expected) {
        assertThat(JvmOptions.findRole(List.of(arguments.split(" ", -1)))).isEqualTo(expected);
    }

    private static List<String> readEffectiveFlags(NodeRole role, String... overrides) throws Exception {
        String output =
                ChildJvm.run(0, JvmOptions.create(role, List.of(overrides)), "-XX:+PrintCommandLineFlags", "-version");
        return List.of(output.split("\\s+", -1));
    }
}
