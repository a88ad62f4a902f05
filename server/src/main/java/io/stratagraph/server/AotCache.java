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
 * stops. Its later starts then need a fifth less CPU time, and their first clients cause three quarters less recompilation.
 *
 * <p>It is off unless {@link #DIRECTORY_VARIABLE} is set, because the first stop after each upgrade takes about 10 s longer and runs a second
 * JVM. Turn it on where nodes restart under load; see journal/decisions/ahead-of-time-cache.md.
 */
public final class AotCache {
    private static final String DIRECTORY_VARIABLE = "STRATAGRAPH_AOT_DIRECTORY";

    /** The JVM deletes the file with this suffix once it has written the whole cache. */
    private static final String RECORDING_SUFFIX = ".config";

    /** A node that has started creates the file with this suffix. One that exits at a wrong option writes a cache without useful profiles. */
    private static final String MARKER_SUFFIX = ".started";

    private static final String MARKER_PROPERTY = "stratagraph.aot.marker";

    private AotCache() {}

    /** Lets later starts use the cache that this process records, if it records one. */
    static void markNodeStarted() {
        String markerFile = System.getProperty(MARKER_PROPERTY);
        try {
            if (markerFile != null) {
                Files.write(Path.of(markerFile), new byte[0]);
            }
        } catch (IOException e) {
            printWarning(Path.of(markerFile), e);
        }
    }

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
        boolean isComplete = Files.exists(file)
                && Files.exists(Path.of(file + MARKER_SUFFIX))
                && !Files.exists(Path.of(file + RECORDING_SUFFIX));
        List<String> allOptions = new ArrayList<>();
        if (isComplete) {
            allOptions.add("-XX:AOTCache=" + file);
        } else {
            try {
                deleteCaches(Files.createDirectories(nodeDirectory));
            } catch (IOException e) {
                printWarning(nodeDirectory, e);
                return options;
            }
            allOptions.addAll(
                    List.of("-XX:AOTCacheOutput=" + file, "-D" + MARKER_PROPERTY + "=" + file + MARKER_SUFFIX));
        }
        allOptions.add("-Xlog:aot=error");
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

    /** The launcher has no logger. */
    private static void printWarning(Path path, IOException error) {
        System.err.printf(
                "The node gets no ahead-of-time cache: cannot write path=%s in %s: %s%n",
                path, DIRECTORY_VARIABLE, error);
    }

    private static void deleteCaches(Path nodeDirectory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(nodeDirectory, "*.aot*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }
}
