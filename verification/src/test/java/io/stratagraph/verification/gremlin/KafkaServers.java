package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.verification.cluster.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** One Kafka broker and one distributed Connect worker with the connector, as processes on loopback ports. */
final class KafkaServers implements AutoCloseable {
    private static final Path MODULE_OUTPUT = Path.of("../kafka/target");
    private static final long POLL_DELAY_MILLIS = 100;

    private final Path directory;
    private final int basePort = TestCluster.findFreeBasePort();
    private final String brokerAddress = "127.0.0.1:" + basePort;
    private final HttpProbe restApi = HttpProbe.of(new NodeAddress("127.0.0.1", basePort + 2));
    private final List<Process> processes = new ArrayList<>();
    private Process worker;

    KafkaServers(Path directory) {
        this.directory = directory;
    }

    /** Returns before the servers listen. */
    void startServers() throws Exception {
        Path settings = Files.writeString(directory.resolve("broker.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%2$d
                log.dirs=%3$s
                num.partitions=3
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                group.initial.rebalance.delay.ms=0
                group.min.session.timeout.ms=1000
                log.cleaner.dedupe.buffer.size=2097152
                log.index.size.max.bytes=65536
                """.formatted(
                        brokerAddress, basePort + 1, directory.resolve("broker")));
        Process format = startJava(
                "kafka.tools.StorageTool", "format", "--cluster-id=c3RyYXRhZ3JhcGgtdGVzdA", "--config=" + settings);
        assertThat(format.waitFor()).as("See the logs in %s", directory).isZero();
        startJava("kafka.Kafka", settings.toString());
        PathUtils.copyDirectory(
                MODULE_OUTPUT.resolve("classes"),
                Files.createDirectory(directory.resolve("plugins")).resolve("stratagraph"));
        startWorker();
    }

    void startWorker() throws IOException {
        Path settings = Files.writeString(directory.resolve("worker.properties"), """
                bootstrap.servers=%s
                listeners=%s
                plugin.path=%s
                plugin.discovery=service_load
                group.id=workers
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                config.storage.topic=configs
                config.storage.replication.factor=1
                offset.storage.topic=offsets
                offset.storage.replication.factor=1
                offset.storage.partitions=1
                status.storage.topic=statuses
                status.storage.replication.factor=1
                status.storage.partitions=1
                exactly.once.source.support=enabled
                session.timeout.ms=4000
                heartbeat.interval.ms=500
                scheduled.rebalance.max.delay.ms=0
                """.formatted(
                        brokerAddress, restApi.baseUrl(), directory.resolve("plugins")));
        worker = startJava("org.apache.kafka.connect.cli.ConnectDistributed", settings.toString());
    }

    void killWorker() throws InterruptedException {
        worker.destroyForcibly().waitFor();
    }

    /** Waits while the worker starts or rebalances. */
    HttpResponse<String> putConnector(String name, Map<String, String> settings) throws Exception {
        while (true) {
            assertThat(worker.isAlive()).as("See the logs in %s", directory).isTrue();
            try {
                HttpResponse<String> response = restApi.send(
                        "PUT",
                        "/connectors/%s/config".formatted(name),
                        HttpProbe.JSON.writeValueAsString(settings),
                        "Content-Type",
                        "application/json");
                if (response.statusCode() <= 400) {
                    return response;
                }
            } catch (ConnectException _) {
                // The worker does not listen yet.
            }
            Thread.sleep(POLL_DELAY_MILLIS);
        }
    }

    /** Returns the stack trace of the connector's task. */
    String waitForFailure(String name) throws Exception {
        while (true) {
            JsonNode task = HttpProbe.JSON
                    .readTree(
                            restApi.get("/connectors/%s/status".formatted(name)).body())
                    .at("/tasks/0");
            if (task.path("state").asText().equals("FAILED")) {
                return task.get("trace").asText();
            }
            Thread.sleep(POLL_DELAY_MILLIS);
        }
    }

    /** Returns the committed records of partition 0, each as its key, a tab and its value. */
    BufferedReader openConsumer(String topic) throws IOException {
        return startJava(
                        "org.apache.kafka.tools.consumer.ConsoleConsumer",
                        "--bootstrap-server=" + brokerAddress,
                        "--topic=" + topic,
                        "--partition=0",
                        "--offset=earliest",
                        "--isolation-level=read_committed",
                        "--timeout-ms=120000",
                        "--formatter-property=print.key=true")
                .inputReader();
    }

    private Process startJava(String mainClass, String... arguments) throws IOException {
        Stream<String> command = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                Files.readString(MODULE_OUTPUT.resolve("kafka-classpath.txt")),
                mainClass);
        processes.add(
                new ProcessBuilder(Stream.concat(command, Stream.of(arguments)).toList())
                        .redirectError(ProcessBuilder.Redirect.appendTo(
                                directory.resolve(mainClass + ".log").toFile()))
                        .start());
        return processes.getLast();
    }

    @Override
    public void close() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }
}
