package io.stratagraph.client.snapshot;

import com.fasterxml.jackson.core.JacksonException;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.runtime.disk.DurableFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * One process's access to the directory of an unfinished job. Every change is a rename into or out of the process's own staging
 * directory. A later process removes that, so a stalled one can change nothing once its job was resumed or deleted.
 */
public final class OutputDirectory {
    static final String STATE_DIRECTORY = "UNFINISHED";
    private static final String STAGING_PREFIX = "staging-";

    /** The files of one kind of element. {@code checksumLines} are in the format of {@link Checksums}, by partition. */
    public record WrittenFiles(long recordCount, List<String> checksumLines) {}

    private final Path directory;
    private final Path stateDirectory;
    private final Path stagingDirectory;

    /** Takes over {@code directory}, whose {@value #STATE_DIRECTORY} must exist. */
    public OutputDirectory(Path directory) throws IOException {
        this.directory = directory;
        this.stateDirectory = directory.resolve(STATE_DIRECTORY);
        this.stagingDirectory = Files.createDirectory(stateDirectory.resolve(STAGING_PREFIX + UUID.randomUUID()));
        deleteEntries(stateDirectory, STAGING_PREFIX);
    }

    boolean isRevoked() {
        return !Files.exists(stagingDirectory);
    }

    /** Creates the file {@code name} as a gzip stream. The file is durable once the stream is closed. */
    public OutputStream createGzipFile(String name) throws IOException {
        Path staged = generateStagedPath();
        FileOutputStream file = new FileOutputStream(staged.toFile());
        try {
            Files.move(staged, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            return new GzipFileStream(file);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Replaces the file {@code name} atomically and durably, and returns its path. */
    public Path writeFile(String name, byte[] content) throws IOException {
        Path staged = Files.write(generateStagedPath(), content);
        DurableFiles.syncPath(staged);
        Path file = Files.move(staged, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(file.resolveSibling("."));
        return file;
    }

    /**
     * Runs {@code writer} for each partition that is not finished, or whose files have changed since.
     *
     * @param writer creates files whose names start with the partition's stem, and returns its record count once they are closed
     */
    public WrittenFiles writePartitions(
            SnapshotSource snapshot, ElementKind kind, SnapshotSource.PartitionTask<Long> writer)
            throws IOException, InterruptedException {
        List<WrittenFiles> partitions =
                snapshot.scanPartitions("Saving " + kind.name().toLowerCase(Locale.ROOT), (partition, reader) -> {
                    String stem = kind.getFileStem(partition);
                    WrittenFiles files = findIntactFiles(stem);
                    if (files == null) {
                        deleteEntries(directory, stem);
                        long recordCount = writer.processPartition(partition, reader);
                        files = new WrittenFiles(recordCount, computeChecksumLines(stem));
                        DurableFiles.syncPath(directory);
                        writeFile(STATE_DIRECTORY + "/" + stem, Json.toBytes(files));
                    }
                    return files;
                });
        return new WrittenFiles(
                partitions.stream().mapToLong(WrittenFiles::recordCount).sum(),
                partitions.stream()
                        .flatMap(files -> files.checksumLines().stream())
                        .toList());
    }

    /** Marks the job as finished. */
    public void deleteState() throws IOException {
        deleteEntries(stateDirectory, "");
        PathUtils.cleanDirectory(stagingDirectory);
        Files.delete(stagingDirectory);
        Files.delete(stateDirectory);
        DurableFiles.syncPath(directory);
        DurableFiles.syncPath(directory.resolve(".."));
    }

    private @Nullable WrittenFiles findIntactFiles(String stem) throws IOException {
        try {
            WrittenFiles files =
                    Json.MAPPER.readValue(Files.readAllBytes(stateDirectory.resolve(stem)), WrittenFiles.class);
            return computeChecksumLines(stem).equals(files.checksumLines()) ? files : null;
        } catch (NoSuchFileException | JacksonException unfinishedOrDamaged) {
            return null;
        }
    }

    private List<String> computeChecksumLines(String stem) throws IOException {
        return listEntries(directory, stem).stream().map(Checksums::computeLine).toList();
    }

    private void deleteEntries(Path parent, String namePrefix) throws IOException {
        for (Path entry : listEntries(parent, namePrefix)) {
            if (!entry.equals(stagingDirectory)) {
                PathUtils.delete(Files.move(entry, generateStagedPath(), StandardCopyOption.ATOMIC_MOVE));
            }
        }
    }

    private static List<Path> listEntries(Path parent, String namePrefix) throws IOException {
        try (Stream<Path> entries = Files.list(parent)) {
            return entries.filter(entry -> entry.getFileName().toString().startsWith(namePrefix))
                    .sorted()
                    .toList();
        }
    }

    private Path generateStagedPath() {
        return stagingDirectory.resolve(UUID.randomUUID().toString());
    }
}
