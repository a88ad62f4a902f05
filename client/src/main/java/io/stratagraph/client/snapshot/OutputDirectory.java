package io.stratagraph.client.snapshot;

import com.fasterxml.jackson.core.JacksonException;
import io.stratagraph.client.files.DirectoryClaim;
import io.stratagraph.client.files.GzipFileStream;
import io.stratagraph.client.files.Location;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One process's access to the directory of an unfinished job. A later process revokes it, so a stalled one can change nothing once its job was resumed or deleted. */
public final class OutputDirectory {
    static final String STATE_DIRECTORY = "UNFINISHED";
    private static final String MARKER_PREFIX = "staging-";

    /** The files of one kind of element. {@code checksumLines} are in the format of {@link Checksums}, by partition. */
    public record WrittenFiles(long recordCount, List<String> checksumLines) {}

    private final Location directory;
    private final Location stateDirectory;
    private final String markerName = MARKER_PREFIX + UUID.randomUUID();
    private final DirectoryClaim claim;

    private OutputDirectory(Location directory) throws IOException {
        this.directory = directory;
        this.stateDirectory = directory.resolve(STATE_DIRECTORY);
        stateDirectory.createDirectory();
        this.claim = directory.claimDirectory(STATE_DIRECTORY + "/" + markerName);
    }

    /** Returns null if {@code directory} has an entry, such as that of another command which has begun at the same time. */
    public static @Nullable OutputDirectory tryClaimEmpty(Location directory) throws IOException {
        OutputDirectory output = new OutputDirectory(directory);
        if (directory.listEntries().size() > 1
                || output.stateDirectory.listEntries().size() > 1) {
            output.claim.release();
            return null;
        }
        return output;
    }

    /** Revokes the access of every earlier process. */
    static OutputDirectory takeOver(Location directory) throws IOException {
        OutputDirectory output = new OutputDirectory(directory);
        output.deleteStateEntries(MARKER_PREFIX);
        return output;
    }

    boolean isRevoked() throws IOException {
        return claim.isRevoked();
    }

    /** Creates the file {@code name} as a gzip stream. The file is durable once the stream is closed. */
    public OutputStream createGzipFile(String name) throws IOException {
        return new GzipFileStream(claim.createFile(name));
    }

    /** Replaces the file {@code name} atomically and durably, and returns its location. */
    public Location writeFile(String name, byte[] content) throws IOException {
        claim.writeFile(name, content);
        return directory.resolve(name);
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
                        for (Location file : listEntries(directory, stem)) {
                            claim.deleteEntry(file.getName());
                        }
                        long recordCount = writer.processPartition(partition, reader);
                        files = new WrittenFiles(recordCount, computeChecksumLines(stem));
                        claim.syncDirectory();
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
        deleteStateEntries("");
        claim.release();
    }

    private @Nullable WrittenFiles findIntactFiles(String stem) throws IOException {
        try {
            WrittenFiles files =
                    Json.MAPPER.readValue(stateDirectory.resolve(stem).readBytes(), WrittenFiles.class);
            return computeChecksumLines(stem).equals(files.checksumLines()) ? files : null;
        } catch (NoSuchFileException | JacksonException unfinishedOrDamaged) {
            return null;
        }
    }

    private List<String> computeChecksumLines(String stem) throws IOException {
        return listEntries(directory, stem).stream().map(Checksums::computeLine).toList();
    }

    private void deleteStateEntries(String namePrefix) throws IOException {
        for (Location entry : listEntries(stateDirectory, namePrefix)) {
            if (!entry.getName().equals(markerName)) {
                claim.deleteEntry(STATE_DIRECTORY + "/" + entry.getName());
            }
        }
    }

    private static List<Location> listEntries(Location parent, String namePrefix) throws IOException {
        return parent.listEntries().stream()
                .filter(entry -> entry.getName().startsWith(namePrefix))
                .toList();
    }
}
