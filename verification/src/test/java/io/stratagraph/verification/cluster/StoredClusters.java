package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Pattern;

/** Starts the cluster directories that {@code bin/write-stored-data} archived. */
final class StoredClusters {
    private static final Pattern PORT = Pattern.compile("(?<=port\" : |127\\.0\\.0\\.1:)\\d+");

    private StoredClusters() {}

    /** Extracts the archive of {@code release} into {@code directory}, and starts it on free ports. Its logs are divided among two loops. */
    static TestCluster startCopy(Path release, Path directory) throws IOException, InterruptedException {
        Process tar = new ProcessBuilder(
                        "tar", "-xzf", release.resolve("cluster.tar.gz").toString(), "-C", directory.toString())
                .redirectErrorStream(true)
                .start();
        assertThat(tar.waitFor()).isZero();
        Path clusterDirectory = directory.resolve("cluster");
        Files.writeString(clusterDirectory.resolve("secret"), UUID.randomUUID().toString());
        assignFreePorts(clusterDirectory.resolve("cluster.json"));

        return TestCluster.restartWithStorageLoops(clusterDirectory, 2);
    }

    private static void assignFreePorts(Path clusterFile) throws IOException {
        String json = Files.readString(clusterFile);
        int oldBasePort = PORT.matcher(json)
                .results()
                .mapToInt(port -> Integer.parseInt(port.group()))
                .min()
                .orElseThrow();
        int offset = TestCluster.findFreeBasePort() - oldBasePort;
        Files.writeString(
                clusterFile,
                PORT.matcher(json).replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + offset)));
    }
}
