package io.stratagraph.server;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Selects the JDK's ahead-of-time cache of a node. A node without one records its classes and method profiles, and writes them when it
 * stops. Its later starts then need a fifth less CPU time, and compile a quarter as much again for their first clients.
 *
 * <p>It is off unless {@link #DIRECTORY_VARIABLE} is set, because the first stop after each upgrade takes about 10 s longer and runs a second
 * JVM. Turn it on where nodes restart under load; see journal/decisions/ahead-of-time-cache.md.
 */
public final class AotCache {
    private static final String DIRECTORY_VARIABLE = "STRATAGRAPH_AOT_DIRECTORY";

    /** The JVM deletes the file with this suffix once it has written the whole cache. */
    private static final String RECORDING_SUFFIX = ".config";

    private AotCache() {}

    /** Returns {@code options}, preceded by those of the cache if the environment names its directory. */
    public static List<String> addOptions(String nodeName, String classPath, List<String> options) {
        String directory = System.getenv().getOrDefault(DIRECTORY_VARIABLE, "");
        return directory.isEmpty() ? options : addOptions(Path.of(directory), nodeName, classPath, options);
    }

    /** Deletes the node's incomplete or outdated cache. A node must start also without a cache, so an unusable directory only prints a warning. */
    static List<String> addOptions(Path directory, String nodeName, String classPath, List<String> options) {
        // The name is not validated yet.
        Path nodeDirectory = directory.toAbsolutePath().resolve("node-" + nodeName.replace(File.separatorChar, '_'));
        Path file = nodeDirectory.resolve(computeFingerprint(classPath, options) + ".aot");
        boolean isComplete = Files.exists(file) && !Files.exists(Path.of(file + RECORDING_SUFFIX));
        if (!isComplete) {
            try {
                deleteCaches(Files.createDirectories(nodeDirectory));
            } catch (IOException e) {
                System.err.printf(
                        "The node starts without an ahead-of-time cache: cannot use %s=%s: %s%n",
                        DIRECTORY_VARIABLE, directory, e);
                return options;
            }
        }
        List<String> allOptions = new ArrayList<>(
                List.of((isComplete ? "-XX:AOTCache=" : "-XX:AOTCacheOutput=") + file, "-Xlog:aot=error"));
        allOptions.addAll(options);
        return allOptions;
    }

    /** The JVM ignores a cache of another JDK, other jars or another object layout, and would never replace it. */
    private static UUID computeFingerprint(String classPath, List<String> options) {
        List<Object> inputs = new ArrayList<>(List.of(System.getProperty("java.home"), Runtime.version(), options));
        for (String entry : classPath.split(File.pathSeparator, -1)) {
            File jar = new File(entry);
            inputs.add(List.of(entry, jar.length(), jar.lastModified()));
        }
        return UUID.nameUUIDFromBytes(inputs.toString().getBytes(StandardCharsets.UTF_8));
    }

    private static void deleteCaches(Path nodeDirectory) throws IOException {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(nodeDirectory, "*.{aot,aot" + RECORDING_SUFFIX + "}")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }
}
