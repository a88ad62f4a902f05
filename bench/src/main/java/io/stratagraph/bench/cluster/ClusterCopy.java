package io.stratagraph.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Copies the directory of a stopped cluster. */
public final class ClusterCopy {
    private ClusterCopy() {}

    /** Table files are immutable, so a copy on the same file system links them. {@code targetDirectory} is empty or absent. */
    public static void copyCluster(Path sourceDirectory, Path targetDirectory) throws IOException {
        Path root = sourceDirectory.toRealPath();
        boolean canLink = Files.getFileStore(root).equals(Files.getFileStore(Files.createDirectories(targetDirectory)));
        try (Stream<Path> sources = Files.walk(root)) {
            for (Path source : sources.skip(1).toList()) {
                Path target = targetDirectory.resolve(root.relativize(source));
                if (canLink && source.toString().endsWith(".sst")) {
                    Files.createLink(target, source);
                } else {
                    Files.copy(source, target, StandardCopyOption.COPY_ATTRIBUTES);
                }
            }
        }
        Files.setPosixFilePermissions(targetDirectory, Files.getPosixFilePermissions(root));
    }
}
