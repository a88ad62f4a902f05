package io.stratagraph.client.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.files.FaultyS3Server;
import io.stratagraph.client.files.FaultyS3Server.Fault;
import io.stratagraph.client.files.FaultyS3Server.Request;
import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.model.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After any damage of one file or one S3 transfer, a restore reads exactly the saved graph, or fails and names the file. */
class BackupDamageTest {
    private final Path directory;
    private final Path backupPath;
    private final Location backup;

    BackupDamageTest(@TempDir Path directory) {
        this.directory = directory;
        this.backupPath = directory.resolve("backup");
        this.backup = new LocalLocation(backupPath);
    }

    @ParameterizedTest
    @CsvSource({"1, false, false", "2, true, false", "3, true, true"})
    void restoresExactlyOrNamesTheDamagedFile(long seed, boolean hasFeed, boolean hasFirstFormat) throws Exception {
        RandomBackup source = new RandomBackup(seed, hasFeed);
        source.writeBackup(backup);
        if (hasFirstFormat) {
            replaceWithChecksum(
                    "manifest.json",
                    Files.readString(backupPath.resolve("manifest.json"))
                            .replaceFirst("(\"format_version\" : )2", "$11")
                            .getBytes(StandardCharsets.UTF_8));
        }
        source.appendChanges(backup);
        Random random = new Random(seed);
        List<Path> files;
        try (Stream<Path> entries = Files.walk(backupPath)) {
            files = entries.filter(Files::isRegularFile).sorted().toList();
        }
        for (Path file : files) {
            byte[] content = Files.readAllBytes(file);
            // The name of a missing segment is known only up to its start.
            String name = file.getFileName().toString().replaceFirst("-\\p{XDigit}{48}\\.gz", "");
            for (byte[] damaged : listDamagedVersions(content, random)) {
                Files.write(file, damaged);
                assertExactOrRefused(source, () -> RandomBackup.readElements(backup, directory), name);
            }
            Files.delete(file);
            assertExactOrRefused(source, () -> RandomBackup.readElements(backup, directory), name);
            Files.write(file, content);
        }
        assertThat(RandomBackup.readElements(backup, directory)).isEqualTo(source.getElements());
    }

    private static List<byte[]> listDamagedVersions(byte[] content, Random random) {
        List<byte[]> versions = new ArrayList<>();
        int lastLineStart = new String(content, StandardCharsets.ISO_8859_1).lastIndexOf('\n', content.length - 2) + 1;
        for (int length : List.of(0, lastLineStart, content.length - 2, content.length - 1)) {
            versions.add(Arrays.copyOf(content, length));
        }
        for (int count = 0; count < 6; count++) {
            versions.add(Arrays.copyOf(content, random.nextInt(content.length)));
            versions.add(FaultyS3Server.flipBit(content, random.nextInt(8 * content.length)));
        }
        return versions;
    }

    /** Every request of a restore gets each fault in turn. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresExactlyOrNamesTheFileOfADamagedResponse(boolean hasFeed) throws Exception {
        try (FaultyS3Server server = new FaultyS3Server()) {
            RandomBackup source = new RandomBackup(4, hasFeed);
            Location url = server.getLocation("backup");
            source.writeBackup(url);
            source.appendChanges(url);
            Callable<Set<Object>> restore = () -> RandomBackup.readElements(url, directory);
            List<Fault> cuts = List.of(
                    Fault.CUT_AFTER_STATUS_LINE, Fault.CUT_IN_HEADERS, Fault.CUT_IN_BODY, Fault.CUT_ERROR_RESPONSE);
            Random random = new Random(4);
            int requestCount = countRequests(server, restore);
            for (int index = 0; index < requestCount; index++) {
                injectFault(server, index, cuts.get(random.nextInt(cuts.size())));
                assertThat(restore.call()).as("a cut response is retried").isEqualTo(source.getElements());
                List<Request> victims = injectFault(server, index, Fault.FLIP_RESPONSE);
                assertExactOrRefused(source, restore, () -> getFileName(victims.getFirst()));
            }
        }
    }

    /** A command that succeeds has written a backup that restores. */
    @ParameterizedTest
    @ValueSource(longs = {5, 6})
    void writesExactlyOrNamesTheFileOfADamagedRequest(long seed) throws Exception {
        try (FaultyS3Server server = new FaultyS3Server()) {
            Random random = new Random(seed);
            List<Fault> faults = List.of(
                    Fault.FLIP_REQUEST, Fault.FLIP_STORED, Fault.CUT_AFTER_STATUS_LINE, Fault.CUT_ERROR_RESPONSE);
            List<Request> victims = new CopyOnWriteArrayList<>();
            for (int uploadIndex = 0; uploadIndex == 0 || !victims.isEmpty(); uploadIndex++) {
                // The server may still receive the requests of a failed command, so each has its own directory.
                String directoryName = "backup" + uploadIndex;
                Location url = server.getLocation(directoryName);
                victims.clear();
                Fault fault = faults.get(random.nextInt(faults.size()));
                AtomicInteger remainingCount = new AtomicInteger(uploadIndex);
                server.faultSelector = request -> (request.method().equals("PUT") || request.completesUpload())
                                && request.key().startsWith(directoryName + "/")
                                && !request.key().contains("UNFINISHED")
                                && !request.key().endsWith("changes.cursor")
                                && remainingCount.getAndDecrement() == 0
                                && victims.add(request)
                        ? fault
                        : Fault.NONE;
                RandomBackup source = new RandomBackup(seed, true);
                try {
                    source.writeBackup(url);
                    source.appendChanges(url);
                } catch (IOException | UncheckedIOException e) {
                    assertThat(fault).isIn(Fault.FLIP_REQUEST, Fault.FLIP_STORED);
                    assertThat(e).hasMessageContaining(victims.getFirst().key());
                    continue;
                }
                assertThat(RandomBackup.readElements(url, directory)).isEqualTo(source.getElements());
                if (uploadIndex == 0) {
                    assertThat(victims)
                            .as("requests that faultSelector has chosen")
                            .isNotEmpty();
                }
            }
        }
    }

    /** Release 0.4.0 computed the checksum from the stored file. */
    @Test
    void refusesAFileThatWasDamagedBeforeItsChecksumWasComputed() throws Exception {
        new RandomBackup(7, false).writeBackup(backup);
        byte[] content = Files.readAllBytes(backupPath.resolve("vertices-00000.gz"));
        replaceWithChecksum("vertices-00000.gz", FaultyS3Server.flipBit(content, 4 * content.length));

        assertThatThrownBy(new BackupDirectory(backup)::verify).hasMessageContaining("vertices-00000.gz");
    }

    @Test
    void marksABackupWithChangesByItsFormatVersion() throws Exception {
        new RandomBackup(8, true).writeBackup(backup);

        assertThat(new BackupDirectory(backup).readManifest().formatVersion()).isEqualTo(2);
    }

    @Test
    void followerWritesNothingIntoTheNextBackupOfItsDirectory() throws Exception {
        RandomBackup source = new RandomBackup(9, true);
        source.writeBackup(backup);
        ChangeArchive earlierArchive = ChangeArchive.open(new BackupDirectory(backup));
        Segment segment = source.drawSegment(earlierArchive);
        PathUtils.deleteDirectory(backupPath);
        assertThatThrownBy(() -> earlierArchive.appendSegment(segment))
                .hasMessageContaining("deleted, moved or replaced");
        RandomBackup next = new RandomBackup(10, true);
        next.writeBackup(backup);
        next.appendChanges(backup);

        assertThatThrownBy(() -> earlierArchive.appendSegment(segment)).isInstanceOf(CommandException.class);
        assertThat(RandomBackup.readElements(backup, directory)).isEqualTo(next.getElements());
    }

    private void replaceWithChecksum(String name, byte[] content) throws IOException {
        String oldLine = Checksums.computeLine(backup.resolve(name));
        Files.write(backupPath.resolve(name), content);
        Path checksums = backupPath.resolve("SHA256SUMS");
        Files.writeString(
                checksums, Files.readString(checksums).replace(oldLine, Checksums.computeLine(backup.resolve(name))));
    }

    private static int countRequests(FaultyS3Server server, Callable<?> command) throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        server.faultSelector = _ -> {
            requestCount.incrementAndGet();
            return Fault.NONE;
        };
        command.call();
        return requestCount.get();
    }

    /** Returns the list to which request number {@code requestIndex} is added. */
    private static List<Request> injectFault(FaultyS3Server server, int requestIndex, Fault fault) {
        List<Request> victims = new CopyOnWriteArrayList<>();
        AtomicInteger requestCount = new AtomicInteger();
        server.faultSelector =
                request -> requestCount.getAndIncrement() == requestIndex && victims.add(request) ? fault : Fault.NONE;
        return victims;
    }

    private static String getFileName(Request request) {
        return request.key().isEmpty() ? "backup" : request.key().substring("backup/".length());
    }

    private static void assertExactOrRefused(RandomBackup source, Callable<Set<Object>> restore, String fileName)
            throws Exception {
        assertExactOrRefused(source, restore, () -> fileName);
    }

    private static void assertExactOrRefused(
            RandomBackup source, Callable<Set<Object>> restore, Callable<String> fileName) throws Exception {
        try {
            assertThat(restore.call()).as(fileName.call()).isEqualTo(source.getElements());
        } catch (CommandException | IOException | UncheckedIOException e) {
            assertThat(e).hasMessageContaining(fileName.call());
        }
    }
}
