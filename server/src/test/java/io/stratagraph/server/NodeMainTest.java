package io.stratagraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.util.Environment;
import org.slf4j.LoggerFactory;

class NodeMainTest {
    @TempDir
    private Path directory;

    /** Prints the address of a peer before and after it changes. */
    static final class AddressProbe {
        public static void main(String[] arguments) throws Exception {
            NodeMain.limitAddressCache();
            System.out.println(InetAddress.getAllByName("peer")[0].getHostAddress());
            Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), "127.0.0.3 peer\n");
            Thread.sleep(1_100);
            System.out.println(InetAddress.getAllByName("peer")[0].getHostAddress());
        }
    }

    /** Logs a stack trace from another thread while the node exits. */
    static final class LateLogProbe {
        public static void main(String[] arguments) {
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(() -> LoggerFactory.getLogger(LateLogProbe.class)
                            .error("A handler failed", new IllegalStateException())));
            NodeMain.main(arguments);
        }
    }

    @Test
    void logsNothingAfterTheCauseOfItsExit() throws Exception {
        assertThat(runFailingNode(List.of(), LateLogProbe.class)).endsWith("no such file or directory\n");
    }

    @Test
    void resolvesTheNewAddressOfAPeer() throws Exception {
        Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.2 peer\n");

        assertThat(ChildJvm.run(0, List.of("-Djdk.net.hosts.file=" + hosts), AddressProbe.class.getName()))
                .endsWith("127.0.0.2\n127.0.0.3\n");
    }

    @Test
    void logsAFailureToStart() throws Exception {
        assertThat(runFailingNode(List.of()))
                .endsWith("ERROR NodeMain - Exiting: " + directory.resolve("secret") + ": no such file or directory\n");
    }

    @Test
    void formatsAsciiDigitsInAnyLocale() throws Exception {
        assertThat(runFailingNode(List.of("-Duser.language=ar", "-Duser.country=EG")))
                .containsPattern("[0-9]{2}:[0-9]{2}.*Exiting: ");
    }

    @Test
    void explainsANativeLibraryThatCannotBeLoaded() throws Exception {
        Files.writeString(directory.resolve("secret"), "0123456789abcdef");
        // The dynamic linker refuses this file as it does one on a noexec mount.
        Files.createFile(directory.resolve(Environment.getJniLibraryFileName("rocksdb")));

        assertThat(runFailingNode(List.of(
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        directory + ":" + System.getProperty("java.class.path"))))
                .contains("Exiting: Cannot load RocksDB's native library", "noexec")
                .doesNotContain("\tat ");
    }

    private String runFailingNode(List<String> options) throws Exception {
        return runFailingNode(options, NodeMain.class);
    }

    private String runFailingNode(List<String> options, Class<?> mainClass) throws Exception {
        return ChildJvm.run(
                1,
                options,
                mainClass.getName(),
                "--role=storage",
                "--name=storage1",
                "--port=1",
                "--admin-port=2",
                "--metadata=storage1=127.0.0.1:1",
                "--secret-file=" + directory.resolve("secret"));
    }
}
