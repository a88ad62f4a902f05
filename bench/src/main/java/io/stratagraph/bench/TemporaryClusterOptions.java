package io.stratagraph.bench;

import static io.stratagraph.bench.OptionRanges.requireWithin;

import io.stratagraph.bench.cluster.CoreSet;
import io.stratagraph.bench.cluster.TemporaryCluster;
import io.stratagraph.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The options that give the build, the shape and the cores of a temporary cluster. */
@SuppressWarnings("NullAway.Init")
final class TemporaryClusterOptions {
    private static final int MAX_NODES_PER_TIER = 1000;

    /** The properties by which {@code bin/stratagraph} tells {@code cluster start} where its libraries are. */
    private static final List<String> INHERITED_PROPERTIES =
            List.of("java.class.path", "java.library.path", "stratagraph.node.classpath");

    static final class CoreSetConverter implements ITypeConverter<CoreSet> {
        @Override
        public CoreSet convert(String list) {
            try {
                return CoreSet.parseList(list);
            } catch (IllegalArgumentException exception) {
                throw new TypeConversionException(exception.getMessage());
            }
        }
    }

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "The bin/stratagraph of the build to measure (default: this build).")
    private @Nullable Path launcher;

    @Option(
            names = "--server-cores",
            paramLabel = "LIST",
            converter = CoreSetConverter.class,
            description = "Pin the nodes to these cores, such as 0-23, and size them for that many.")
    private @Nullable CoreSet serverCores;

    @Option(
            names = "--generator-cores",
            paramLabel = "LIST",
            converter = CoreSetConverter.class,
            description = "Pin the load generator to these cores (default: those that --server-cores leaves).")
    private @Nullable CoreSet generatorCores;

    @Option(names = "--front", paramLabel = "N", description = "Front servers.")
    private int frontCount = 4;

    @Option(names = "--storage", paramLabel = "N", description = "Storage nodes.")
    private int storageCount = 6;

    @Option(names = "--index", paramLabel = "N", description = "Index nodes.")
    private int indexCount = 4;

    @Option(
            names = "--node-option",
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "A `node run` option for every node, as --node-option=--NAME=VALUE.")
    private List<String> nodeOptions = new ArrayList<>();

    @Option(
            names = "--cluster-option",
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "A further `cluster start` option, such as --cluster-option=--partitions=24.")
    private List<String> clusterOptions = new ArrayList<>();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The nodes take the first free range of ports from here.")
    private int basePort = 13_000;

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "Holds the temporary cluster, on the disk to measure.")
    private Path directory = PathUtils.getTempDirectory();

    @Option(
            names = "--log-directory",
            paramLabel = "D",
            description = "Copy the nodes' logs here before the cluster is removed.")
    private @Nullable Path logDirectory;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    /** Reports an invalid option as a usage error. */
    void validateOptions() throws IOException {
        requireWithin(command, "--front", frontCount, 1, MAX_NODES_PER_TIER);
        requireWithin(command, "--storage", storageCount, 1, MAX_NODES_PER_TIER);
        requireWithin(command, "--index", indexCount, 1, MAX_NODES_PER_TIER);
        requireWithin(command, "--base-port", basePort, 1, 65_000);
        requireAllowedCores("--server-cores", serverCores);
        requireAllowedCores("--generator-cores", generatorCores);
        if (launcher != null && !(Files.isRegularFile(launcher) && Files.isExecutable(launcher))) {
            throw new ParameterException(
                    command.commandLine(), "--launcher=%s is not an executable file".formatted(launcher));
        }
    }

    private void requireAllowedCores(String option, @Nullable CoreSet cores) throws IOException {
        if (cores == null) {
            return;
        }
        CoreSet allowed = CoreSet.readAllowedCores();
        if (!allowed.cores().containsAll(cores.cores())) {
            throw new ParameterException(
                    command.commandLine(),
                    "%s has cores=%s, but this process may only use %s"
                            .formatted(option, cores.subtract(allowed), allowed));
        }
    }

    int getServerCoreCount() {
        return serverCores == null
                ? Runtime.getRuntime().availableProcessors()
                : serverCores.cores().size();
    }

    TemporaryCluster createCluster() throws IOException {
        return new TemporaryCluster(directory, logDirectory);
    }

    /** Returns when all nodes are ready. */
    void startNodes(TemporaryCluster cluster, Consumer<String> progress) throws IOException, InterruptedException {
        int nodeCount = frontCount + storageCount + indexCount;
        progress.accept("Starting %d front, %d storage and %d index nodes of %s on %d cores"
                .formatted(
                        frontCount,
                        storageCount,
                        indexCount,
                        Objects.toString(launcher, "this build"),
                        getServerCoreCount()));
        if (nodeCount > getServerCoreCount()) {
            progress.accept("With more nodes than cores, the nodes run without the optimizing compiler");
        }
        List<String> options =
                new ArrayList<>(List.of("--front=" + frontCount, "--storage=" + storageCount, "--index=" + indexCount));
        if (!cluster.isCreated()) {
            options.add("--base-port=" + TemporaryCluster.findFreePorts(basePort, nodeCount));
        }
        options.addAll(clusterOptions);
        nodeOptions.forEach(option -> options.add("--node-option=" + option));
        cluster.startNodes(createLauncherCommand(), options);
    }

    private List<String> createLauncherCommand() {
        List<String> words = new ArrayList<>(serverCores == null ? List.of() : serverCores.toCommandPrefix());
        if (launcher != null) {
            words.add(launcher.toAbsolutePath().toString());
            return words;
        }
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        INHERITED_PROPERTIES.stream()
                .filter(name -> System.getProperty(name) != null)
                .forEach(name -> words.add("-D" + name + "=" + System.getProperty(name)));
        words.add(Main.class.getName());
        return words;
    }

    /** Must follow the last start of nodes, which would inherit the cores. */
    void pinGenerator() throws IOException, InterruptedException {
        CoreSet cores = generatorCores == null && serverCores != null
                ? CoreSet.readAllowedCores().subtract(serverCores)
                : generatorCores;
        if (cores != null && !cores.cores().isEmpty()) {
            cores.pinCurrentProcess();
        }
    }
}
