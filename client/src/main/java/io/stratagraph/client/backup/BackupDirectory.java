package io.stratagraph.client.backup;

import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.client.snapshot.OutputDirectory;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * The files of one backup: {@link BlockFile}s, a {@link BackupManifest}, and their checksums in the format of {@code
 * sha256sum}. The checksum file is written last, after all others are durable, so a backup without one is incomplete.
 * File names are computed and never read from the backup.
 *
 * <p>An instance reads the checksum file once, and returns only bytes that match it. Thread-safe.
 */
public final class BackupDirectory {
    /** The end of the changes that a follower has appended. */
    public static final String CHANGES_HEAD_NAME = "changes.cursor";

    private static final String MANIFEST_NAME = "manifest.json";
    private static final String FEED_START_NAME = "feed.json";
    private static final String CHECKSUMS_NAME = "SHA256SUMS";

    private final Location location;
    private final boolean isTemporary;
    private final Map<String, VerifiedFile> verifiedFiles = new ConcurrentHashMap<>();
    private @Nullable ChecksumList checksums;

    public BackupDirectory(Location location) {
        this(location, false);
    }

    private BackupDirectory(Location location, boolean isTemporary) {
        this.location = location;
        this.isTemporary = isTemporary;
    }

    /** Returns a directory with only data files, which this process has written and their gzip streams protect. */
    public static BackupDirectory wrapTemporaryFiles(Path directory) {
        return new BackupDirectory(new LocalLocation(directory), true);
    }

    public Location getLocation() {
        return location;
    }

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
        List<String> lines = new ArrayList<>(dataChecksumLines.toList());
        lines.add(output.writeFile(
                MANIFEST_NAME, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest)));
        if (feedStart != null) {
            lines.add(output.writeFile(FEED_START_NAME, Json.toBytes(feedStart)));
        }
        output.writeFile(CHECKSUMS_NAME, (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** Checks every data file against its checksum and returns the manifest, or throws what is wrong. */
    public BackupManifest verify() throws IOException {
        BackupManifest manifest = readManifest();
        String problems = listDataFileNames(manifest).parallelStream()
                .flatMap(name -> Uncheck.get(() -> verifyDataFile(name)).stream())
                .collect(Collectors.joining("; "));
        if (!problems.isEmpty()) {
            throw createDamageError(problems);
        }
        return manifest;
    }

    /** Checks only the manifest's own file. */
    public BackupManifest readManifest() throws IOException {
        byte[] json = readVerifiedBytes(MANIFEST_NAME);
        int formatVersion = Json.readFormatVersion(json);
        if (formatVersion != BackupManifest.FORMAT_VERSION && formatVersion != BackupManifest.FEED_FORMAT_VERSION) {
            throw new CommandException("The backup has formatVersion=%d; this release reads only versions %d and %d"
                    .formatted(formatVersion, BackupManifest.FORMAT_VERSION, BackupManifest.FEED_FORMAT_VERSION));
        }
        return Json.MAPPER.readValue(json, BackupManifest.class);
    }

    /** Returns null if the change feed was off at the snapshot. A manifest of release 0.4.0 does not say so, but any trace of the feed does. */
    public @Nullable FeedStart findFeedStart() throws IOException {
        boolean hasFeed = readManifest().formatVersion() == BackupManifest.FEED_FORMAT_VERSION
                || getChecksums().checksumsByName().containsKey(FEED_START_NAME)
                || location.resolve(FEED_START_NAME).isFile()
                || location.resolve(CHANGES_HEAD_NAME).isFile();
        return hasFeed ? Json.MAPPER.readValue(readVerifiedBytes(FEED_START_NAME), FeedStart.class) : null;
    }

    private synchronized ChecksumList getChecksums() throws IOException {
        if (checksums == null) {
            if (!location.isDirectory()) {
                throw new CommandException("directory=%s does not exist".formatted(location));
            }
            Location file = location.resolve(CHECKSUMS_NAME);
            if (!file.isFile()) {
                throw new CommandException("directory=%s has no %s: it is not a backup, or its backup is incomplete"
                        .formatted(location, CHECKSUMS_NAME));
            }
            checksums = ChecksumList.tryParse(file.readBytes());
            if (checksums == null) {
                throw createDamageError(CHECKSUMS_NAME + " has a malformed or incomplete line");
            }
        }
        return checksums;
    }

    /** Identifies the content of a verified backup, wherever it has been copied. */
    public String getDigest() throws IOException {
        return getChecksums().digest();
    }

    /** Throws if the directory no longer holds the backup that this instance has read. */
    public void checkUnchanged() throws IOException {
        // The second read excludes an error of one transfer.
        for (int attempt = 0; attempt < 2; attempt++) {
            if (hasSameChecksumFile()) {
                return;
            }
        }
        throw new CommandException(
                "The backup in directory=%s was deleted, moved or replaced: its %s is missing or has changed"
                        .formatted(location, CHECKSUMS_NAME));
    }

    private boolean hasSameChecksumFile() throws IOException {
        try {
            return Checksums.computeChecksum(location.resolve(CHECKSUMS_NAME).readBytes())
                    .equals(getDigest());
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    public CommandException createDamageError(String problems) {
        return new CommandException("The backup in directory=%s is damaged: %s".formatted(location, problems));
    }

    private String getChecksum(String name) throws IOException {
        String checksum = getChecksums().checksumsByName().get(name);
        if (checksum == null) {
            throw createDamageError("%s has no line for %s".formatted(CHECKSUMS_NAME, name));
        }
        return checksum;
    }

    private byte[] readVerifiedBytes(String name) throws IOException {
        String checksum = getChecksum(name);
        byte[] content;
        try {
            content = location.resolve(name).readBytes();
        } catch (NoSuchFileException _) {
            throw createDamageError(name + " is missing");
        }
        if (!Checksums.computeChecksum(content).equals(checksum)) {
            throw createDamageError(describeMismatch(name));
        }
        return content;
    }

    /** Returns what is wrong with the file. */
    private Optional<String> verifyDataFile(String name) throws IOException {
        VerifiedFile file;
        try {
            file = VerifiedFile.tryVerify(location.resolve(name), getChecksum(name));
        } catch (NoSuchFileException _) {
            return Optional.of(name + " is missing");
        }
        if (file == null) {
            return Optional.of(describeMismatch(name));
        }
        verifiedFiles.put(name, file);
        return Optional.empty();
    }

    private static String describeMismatch(String name) {
        return "%s does not match its checksum in %s".formatted(name, CHECKSUMS_NAME);
    }

    private static List<String> listDataFileNames(BackupManifest manifest) {
        return Stream.of(ElementKind.values())
                .flatMap(kind -> IntStream.range(0, manifest.partitionCount())
                        .mapToObj(partition -> getDataFileName(kind, partition)))
                .toList();
    }

    /** Requires {@link #verify}, unless the files are temporary. */
    BlockFile.Reader openDataFile(ElementKind kind, int partition) throws IOException {
        return new BlockFile.Reader(
                isTemporary
                        ? getDataFile(kind, partition).openInput()
                        : Objects.requireNonNull(
                                        verifiedFiles.get(getDataFileName(kind, partition)),
                                        "The backup was not verified")
                                .openInput());
    }

    void forEachBlockOfKind(ElementKind kind, int partitionCount, IOConsumer<byte[]> action) throws IOException {
        for (int partition = 0; partition < partitionCount; partition++) {
            forEachBlock(kind, partition, action);
        }
    }

    public void forEachBlock(ElementKind kind, int partition, IOConsumer<byte[]> action) throws IOException {
        try (BlockFile.Reader blocks = openDataFile(kind, partition)) {
            for (byte[] block = blocks.readBlock(); block != null; block = blocks.readBlock()) {
                action.accept(block);
            }
        }
    }
}
