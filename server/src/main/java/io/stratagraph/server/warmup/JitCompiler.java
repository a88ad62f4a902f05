package io.stratagraph.server.warmup;

import io.stratagraph.protocol.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.management.JMException;

/** Observes HotSpot's compilers. Until it is closed, the optimizing one skips the tiers that the node will not run. */
final class JitCompiler implements AutoCloseable {
    private static final Map<NodeRole, List<String>> PACKAGES = Map.of(
            NodeRole.FRONT, List.of("io/stratagraph/front", "org/apache/tinkerpop", "io/netty/handler/codec/http"),
            NodeRole.STORAGE, List.of("io/stratagraph/storage", "io/stratagraph/raft"),
            NodeRole.INDEX, List.of("io/stratagraph/index"));

    JitCompiler(NodeRole role, Path directory) throws IOException, JMException {
        String patterns = PACKAGES.entrySet().stream()
                .filter(tier -> tier.getKey() != role)
                .flatMap(tier -> tier.getValue().stream())
                .map("\"%s/*.*\""::formatted)
                .collect(Collectors.joining(","));
        Path file = Files.writeString(
                directory.resolve("compiler-directives.json"),
                "[{match: [%s, \"io/stratagraph/server/warmup/*.*\"], c2: {Exclude: true}}]".formatted(patterns));
        DiagnosticCommands.runCommand("compilerDirectivesAdd", "\"" + file + "\"");
    }

    /** Returns the number of queued and running compilations. */
    static long countTasks() throws JMException {
        // The output names each as Class::method.
        return DiagnosticCommands.runCommand("compilerQueue")
                .lines()
                .filter(line -> line.contains("::"))
                .count();
    }

    @Override
    public void close() throws JMException {
        DiagnosticCommands.runCommand("compilerDirectivesRemove");
    }
}
