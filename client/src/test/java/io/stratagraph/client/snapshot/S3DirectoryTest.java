package io.stratagraph.client.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.client.export.GraphExporter;
import io.stratagraph.client.files.FaultyS3Server;
import io.stratagraph.client.files.FaultyS3Server.Fault;
import io.stratagraph.client.files.FaultyS3Server.Request;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.load.CsvLoader;
import io.stratagraph.client.load.CsvOptions;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class S3DirectoryTest {
    private static final byte[] CSV = "~id,~label\na1,account\n".getBytes(UTF_8);

    @AutoClose
    private final FaultyS3Server server = new FaultyS3Server();

    S3DirectoryTest() throws IOException {}

    @Test
    void refusesAPathWhoseListingDiffersFromItsObjects() {
        server.objects.put("daily/monday/SHA256SUMS", CSV);

        assertThatThrownBy(() -> OutputDirectory.tryClaimEmpty(server.getLocation("daily//monday")))
                .hasMessageContaining("doubled slash");
        assertThat(server.objects).containsOnlyKeys("daily/monday/SHA256SUMS");
    }

    @Test
    void listsEachEntryOnceAcrossEmptyPagesAndRepeatedPrefixes() throws IOException {
        List.of("csv/a", "csv/b", "csv/monday/c").forEach(key -> server.objects.put(key, CSV));
        server.hasIrregularPages = true;

        assertThat(server.getLocation("csv").isDirectory()).isTrue();
        assertThat(server.getLocation("csv").listEntries())
                .map(Location::getName)
                .containsExactly("a", "b", "monday");
    }

    @Test
    void loadSkipsAPrefixWithoutObjects() {
        server.objects.put("export/accounts.csv", CSV);
        server.emptyPrefixes = List.of("export/UNFINISHED/");

        assertThatCode(() -> new CsvLoader(List.of(server.getLocation("export")), CsvOptions.DEFAULT, 1, _ -> {}))
                .doesNotThrowAnyException();
    }

    /** The content exceeds the buffers of both sockets. */
    @Test
    void repeatsAnUploadThatTheServerStopsReading() throws IOException {
        AtomicBoolean isFirst = new AtomicBoolean(true);
        server.faultSelector = _ -> isFirst.getAndSet(false) ? Fault.STALL : Fault.NONE;

        server.getLocation("segment").replaceFile(new byte[16 << 20]);

        assertThat(server.objects.get("segment")).hasSize(16 << 20);
    }

    /** The first export stalls in the request that publishes or deletes a data file. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stalledExportChangesNoFileOfItsSuccessor(boolean stallsInDeletion) throws Exception {
        Predicate<Request> isStalled = request -> request.key().endsWith(".csv.gz")
                && (stallsInDeletion
                        ? request.method().equals("DELETE")
                        : request.completesUpload()
                                || (request.method().equals("PUT")
                                        && !request.query().containsKey("uploadId")));
        CompletableFuture<Boolean> hasStalled = new CompletableFuture<>();
        CompletableFuture<Fault> continuation = new CompletableFuture<>();
        server.faultSelector =
                request -> isStalled.test(request) && hasStalled.complete(true) ? continuation.join() : Fault.NONE;
        Location directory = server.getLocation("export");
        OutputDirectory first = Objects.requireNonNull(OutputDirectory.tryClaimEmpty(directory));
        FutureTask<?> firstExport = new FutureTask<>(() -> exportGraph(first, 1));
        Thread.startVirtualThread(firstExport);
        hasStalled.join();

        OutputDirectory second = OutputDirectory.takeOver(directory);
        exportGraph(second, 2);
        Map<String, byte[]> expectedFiles = getDataFiles();
        continuation.complete(Fault.NONE);

        assertThatThrownBy(firstExport::get).isInstanceOf(ExecutionException.class);
        assertThat(getDataFiles()).isEqualTo(expectedFiles).hasSize(2);
    }

    private Map<String, byte[]> getDataFiles() {
        Map<String, byte[]> files = new TreeMap<>(server.objects);
        files.keySet().removeIf(key -> !key.contains("/vertices-") || !key.endsWith(".csv.gz"));
        return files;
    }

    /** Exports one partition as {@code fileCount} files, since a new column starts a file. Its first replica fails, which leaves an incomplete file. */
    private static GraphExporter.Summary exportGraph(OutputDirectory output, int fileCount)
            throws IOException, InterruptedException {
        MemorySnapshot graph = new MemorySnapshot(
                IntStream.range(0, 100)
                        .mapToObj(id -> new VertexRecord(
                                ElementId.of(id),
                                "card",
                                fileCount == 2 && id >= 50 ? Map.of("late", List.of(PropertyValue.of(1))) : Map.of()))
                        .toList(),
                List.of());
        return new GraphExporter(List.of(), List.of())
                .writeFiles(
                        new SnapshotSource() {
                            @Override
                            public <R> List<R> scanPartitions(String phase, PartitionTask<R> task)
                                    throws IOException, InterruptedException {
                                return graph.scanPartitions(
                                                phase,
                                                (partition, reader) -> partition == 0
                                                        ? List.of(task.processPartition(0, reader))
                                                        : List.<R>of())
                                        .getFirst();
                            }
                        },
                        output);
    }
}
