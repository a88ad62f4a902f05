package io.stratagraph.client.backup;

import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.client.snapshot.OutputDirectory;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * The files of one backup: {@link BlockFile}s, a {@link BackupManifest}, and their checksums in the format of {@code
 * sha256sum}. The checksum file is written last, after all others are durable, so a backup without one is incomplete.
 * File names are computed and never read from the backup.
 */
public record BackupDirectory(Location location) {
    private static final String MANIFEST_NAME = "manifest.json";
    private static final String FEED_START_NAME = "feed.json";
    private static final String CHECKSUMS_NAME = "SHA256SUMS";

    static String getDataFileName(ElementKind kind, int partition) {
        return kind.getFileStem(partition) + ".gz";
    }

    public Location getDataFile(ElementKind kind, int partition) {
        return location.resolve(getDataFileName(kind, partition));
    }

    /** Writes the manifest and {@code feedStart}, unless that is null, and then their checksums after {@code dataChecksumLines}. */
    static void complete(
            OutputDirectory output,
            BackupManifest manifest,
            @Nullable FeedStart feedStart,
            Stream<String> dataChecksumLines)
            throws IOException {
        List<Location> files = new ArrayList<>();
        files.add(output.writeFile(
                MANIFEST_NAME, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest)));
        if (feedStart != null) {
            files.add(output.writeFile(FEED_START_NAME, Json.toBytes(feedStart)));
        }
        String checksums = Stream.concat(dataChecksumLines, files.stream().map(Checksums::computeLine))
                .collect(Collectors.joining("\n", "", "\n"));
        output.writeFile(CHECKSUMS_NAME, checksums.getBytes(StandardCharsets.UTF_8));
    }

    /** Checks every file against its checksum and returns the manifest, or throws what is wrong. */
    public BackupManifest verify() throws IOException {
        BackupManifest manifest = readManifest();
        verifyFiles(getDataFiles(manifest), readChecksumLines());
        return manifest;
    }

    /** Checks only the manifest's own file. */
    public BackupManifest readManifest() throws IOException {
        Location file = location.resolve(MANIFEST_NAME);
        verifyFiles(List.of(file), readChecksumLines());
        byte[] json = file.readBytes();
        int formatVersion = Json.readFormatVersion(json);
        if (formatVersion != BackupManifest.FORMAT_VERSION) {
            throw new CommandException("The backup has formatVersion=%d; this release reads only version %d"
                    .formatted(formatVersion, BackupManifest.FORMAT_VERSION));
        }
        return Json.MAPPER.readValue(json, BackupManifest.class);
    }

    /** Returns null if the change feed was off at the snapshot. */
    public @Nullable FeedStart findFeedStart() throws IOException {
        Set<String> checksumLines = readChecksumLines();
        if (checksumLines.stream().noneMatch(line -> line.endsWith(FEED_START_NAME))) {
            return null;
        }
        Location file = location.resolve(FEED_START_NAME);
        verifyFiles(List.of(file), checksumLines);
        return Json.MAPPER.readValue(file.readBytes(), FeedStart.class);
    }

    private Set<String> readChecksumLines() throws IOException {
        if (!location.isDirectory()) {
            throw new CommandException("directory=%s does not exist".formatted(location));
        }
        Location file = location.resolve(CHECKSUMS_NAME);
        if (!file.isFile()) {
            throw new CommandException("directory=%s has no %s: it is not a backup, or its backup is incomplete"
                    .formatted(location, CHECKSUMS_NAME));
        }
        return new String(file.readBytes(), StandardCharsets.ISO_8859_1).lines().collect(Collectors.toSet());
    }

    /** Identifies the content of a verified backup, wherever it has been copied. */
    public String computeDigest() {
        return Checksums.computeChecksum(location.resolve(CHECKSUMS_NAME));
    }

    public CommandException createDamageError(String problems) {
        return new CommandException("The backup in directory=%s is damaged: %s".formatted(location, problems));
    }

    private void verifyFiles(List<Location> files, Set<String> checksumLines) {
        String problems = files.parallelStream()
                .flatMap(file -> Uncheck.get(() -> findProblem(file, checksumLines)).stream())
                .collect(Collectors.joining("; "));
        if (!problems.isEmpty()) {
            throw createDamageError(problems);
        }
    }

    private static Optional<String> findProblem(Location file, Set<String> checksumLines) throws IOException {
        if (!file.isFile()) {
            return Optional.of(file.getName() + " is missing");
        }
        return checksumLines.contains(Checksums.computeLine(file))
                ? Optional.empty()
                : Optional.of(file.getName() + " does not match its checksum");
    }

    private List<Location> getDataFiles(BackupManifest manifest) {
        List<Location> files = new ArrayList<>();
        for (ElementKind kind : ElementKind.values()) {
            for (int partition = 0; partition < manifest.partitionCount(); partition++) {
                files.add(getDataFile(kind, partition));
            }
        }
        return files;
    }

    void forEachBlockOfKind(ElementKind kind, int partitionCount, IOConsumer<byte[]> action) throws IOException {
        for (int partition = 0; partition < partitionCount; partition++) {
            forEachBlock(kind, partition, action);
        }
    }

    public void forEachBlock(ElementKind kind, int partition, IOConsumer<byte[]> action) throws IOException {
        try (BlockFile.Reader blocks = new BlockFile.Reader(getDataFile(kind, partition))) {
            for (byte[] block = blocks.readBlock(); block != null; block = blocks.readBlock()) {
                action.accept(block);
            }
        }
    }
}
