package io.stratagraph.client.snapshot;

import com.fasterxml.jackson.core.JacksonException;
import io.stratagraph.client.files.DirectoryClaim;
import io.stratagraph.client.files.GzipFileStream;
import io.stratagraph.client.files.Location;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

    /** The digests of the bytes that {@link #createGzipFile} has received, by file name. */
    private final NavigableMap<String, MessageDigest> writtenDigests = new ConcurrentSkipListMap<>();

    private OutputDirectory(Location directory) throws IOException {
        this.directory = directory;
        this.stateDirectory = directory.resolve(STATE_DIRECTORY);
        stateDirectory.createDirectory();
        this.claim = directory.claimDirectory(STATE_DIRECTORY + "/" + markerName);
        if (listEntries(stateDirectory, markerName).isEmpty()) {
            claim.release();
            throw new CommandException(
                    "The listing of directory=%s lacks a file that was just written there. Use a path without a doubled slash, a backslash, `.` and `..`"
                            .formatted(directory));
        }
    }

    /** Returns null if {@code directory} has an entry, such as that of another command which has begun at the same time. */
    public static @Nullable OutputDirectory tryClaimEmpty(Location directory) throws IOException {
        OutputDirectory output = new OutputDirectory(directory);
        if (directory.listEntries().size() != 1
                || output.stateDirectory.listEntries().size() != 1) {
            output.claim.release();
            return null;
        }
        return output;
    }

    /** Revokes the access of every earlier process. */
    static OutputDirectory takeOver(Location directory) throws IOException {
        OutputDirectory output = new OutputDirectory(directory);
        output.deleteStateEntries(MARKER_PREFIX);
        output.claim.cancelPendingWrites();
        return output;
    }

    boolean isRevoked() throws IOException {
        return claim.isRevoked();
    }

    /** Creates the file {@code name} as a gzip stream. The file is durable once the stream is closed. */
    public OutputStream createGzipFile(String name) throws IOException {
        MessageDigest digest = Checksums.createSha256();
        writtenDigests.put(name, digest);
        return new GzipFileStream(new DigestOutputStream(claim.createFile(name), digest));
    }

    /** Returns the first number for files {@code stem-NUMBER.*}. It is above those that a revoked process may still delete. */
    public int findNextFileNumber(String stem) throws IOException {
        if (!claim.allowsLateDeletion()) {
            return 0;
        }
        Pattern numberedName = Pattern.compile(Pattern.quote(stem) + "-(\\d{1,9})\\..*");
        return listEntries(directory, stem).stream()
                .map(file -> numberedName.matcher(file.getName()))
                .filter(Matcher::matches)
                .mapToInt(name -> Integer.parseInt(name.group(1)) + 1)
                .max()
                .orElse(0);
    }

    /** Replaces the file {@code name} atomically and durably, and returns its line of {@link Checksums}. */
    public String writeFile(String name, byte[] content) throws IOException {
        claim.writeFile(name, content);
        Checksums.checkWrittenContent(directory.resolve(name), content);
        return Checksums.formatLine(Checksums.computeChecksum(content), name);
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
                        Map<String, MessageDigest> digests = writtenDigests.subMap(stem, stem + Character.MAX_VALUE);
                        digests.clear();
                        long recordCount = writer.processPartition(partition, reader);
                        files = new WrittenFiles(recordCount, checkWrittenFiles(digests));
                        for (Location file : listEntries(directory, stem)) {
                            if (!digests.containsKey(file.getName())) {
                                claim.deleteEntry(file.getName());
                            }
                        }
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

    /** Reads the files back, and returns the checksum lines of what was written. */
    private List<String> checkWrittenFiles(Map<String, MessageDigest> digests) throws IOException {
        List<String> lines = new ArrayList<>();
        for (Map.Entry<String, MessageDigest> entry : digests.entrySet()) {
            lines.add(Checksums.formatLine(Checksums.finishChecksum(entry.getValue()), entry.getKey()));
            Location file = directory.resolve(entry.getKey());
            if (!Checksums.computeLine(file).equals(lines.getLast())) {
                throw Checksums.createMismatchError(file);
            }
        }
        return lines;
    }

    private @Nullable WrittenFiles findIntactFiles(String stem) throws IOException {
        try {
            WrittenFiles files =
                    Json.MAPPER.readValue(stateDirectory.resolve(stem).readBytes(), WrittenFiles.class);
            Set<String> storedLines = listEntries(directory, stem).stream()
                    .map(Checksums::computeLine)
                    .collect(Collectors.toSet());
            return !storedLines.isEmpty() && storedLines.equals(new HashSet<>(files.checksumLines())) ? files : null;
        } catch (NoSuchFileException | JacksonException unfinishedOrDamaged) {
            return null;
        }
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
