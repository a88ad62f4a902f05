package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.gremlin.ExamplesTest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;

/** Runs {@code rclone serve s3} on loopback, and points the commands of this process at it. Each directory of its root is a bucket. */
final class S3Server implements AutoCloseable {
    private final Process process;
    private final Map<String, String> properties;

    S3Server(Path root) throws IOException, InterruptedException {
        Assumptions.assumeTrue(ExamplesTest.isInstalled("rclone"), "needs rclone 1.65 or later");
        int port = TestCluster.findFreeBasePort();
        properties = Map.of(
                "aws.endpointUrl", "http://127.0.0.1:" + port,
                "aws.region", "us-east-1",
                "aws.accessKeyId", "test",
                "aws.secretAccessKey", "secret");
        process = new ProcessBuilder(
                        "rclone",
                        "serve",
                        "s3",
                        root.toString(),
                        "--addr=127.0.0.1:" + port,
                        "--auth-key=test,secret",
                        "--config=/dev/null")
                .redirectErrorStream(true)
                .redirectOutput(root.resolveSibling("rclone.log").toFile())
                .start();
        properties.forEach(System::setProperty);
        while (!isListening(port)) {
            assertThat(process.isAlive())
                    .as(Files.readString(root.resolveSibling("rclone.log")))
                    .isTrue();
            Thread.sleep(50);
        }
    }

    private static boolean isListening(int port) {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return socket.isConnected();
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        properties.keySet().forEach(System::clearProperty);
    }
}
