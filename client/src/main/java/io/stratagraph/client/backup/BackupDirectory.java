package io.stratagraph.client.backup;

import io.stratagraph.client.snapshot.Checksums;
import io.stratagraph.client.snapshot.OutputDirectory;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files of one backup: {@link BlockFile}s, a {@link BackupManifest}, and their checksums in the format of {@code
 * sha256sum}. The checksum file is written last, after all others are durable, so a backup without one is incomplete.
 * File names are computed and never read from the backup.
 */
public record BackupDirectory(Path path) {
    private static final String MANIFEST_NAME = "manifest.json";
    private static final String CHECKSUMS_NAME = "SHA256SUMS";

    static String getDataFileName(ElementKind kind, int partition) {
        return kind.getFileStem(partition) + ".gz";
    }

    Path getDataFile(ElementKind kind, int partition) {
        return path.resolve(getDataFileName(kind, partition));
    }

    /** Writes the manifest, and then its checksum after {@code dataChecksumLines}. */
    static void complete(OutputDirectory output, BackupManifest manifest, Stream<String> dataChecksumLines)
            throws IOException {
        Path manifestFile = output.writeFile(
                MANIFEST_NAME, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest));
        String checksums = Stream.concat(dataChecksumLines, Stream.of(Checksums.computeLine(manifestFile)))
                .collect(Collectors.joining("\n", "", "\n"));
        output.writeFile(CHECKSUMS_NAME, checksums.getBytes(StandardCharsets.UTF_8));
    }

    /** Checks every file against its checksum and returns the manifest, or throws what is wrong. */
    public BackupManifest verify() throws IOException {
        if (!Files.isDirectory(path)) {
            throw new CommandException("directory=%s does not exist".formatted(path));
        }
        Path checksumFile = path.resolve(CHECKSUMS_NAME);
        if (!Files.isRegularFile(checksumFile)) {
            throw new CommandException("directory=%s has no %s: it is not a backup, or its backup is incomplete"
                    .formatted(path, CHECKSUMS_NAME));
        }
        Set<String> checksumLines = Set.copyOf(Files.readAllLines(checksumFile, StandardCharsets.ISO_8859_1));
        verifyFiles(List.of(path.resolve(MANIFEST_NAME)), checksumLines);
        int formatVersion = Json.readFormatVersion(path.resolve(MANIFEST_NAME));
        if (formatVersion != BackupManifest.FORMAT_VERSION) {
            throw new CommandException("The backup has formatVersion=%d; this release reads only version %d"
                    .formatted(formatVersion, BackupManifest.FORMAT_VERSION));
        }
        BackupManifest manifest =
                Json.MAPPER.readValue(path.resolve(MANIFEST_NAME).toFile(), BackupManifest.class);
        verifyFiles(getDataFiles(manifest), checksumLines);
        return manifest;
    }

    /** Identifies the content of a verified backup, wherever it has been copied. */
    public String computeDigest() {
        return Checksums.computeChecksum(path.resolve(CHECKSUMS_NAME));
    }

    private void verifyFiles(List<Path> files, Set<String> checksumLines) {
        String problems = files.parallelStream()
                .filter(file -> !Files.isRegularFile(file) || !checksumLines.contains(Checksums.computeLine(file)))
                .map(file -> file.getFileName()
                        + (Files.isRegularFile(file) ? " does not match its checksum" : " is missing"))
                .collect(Collectors.joining("; "));
        if (!problems.isEmpty()) {
            throw new CommandException("The backup in directory=%s is damaged: %s".formatted(path, problems));
        }
    }

    private List<Path> getDataFiles(BackupManifest manifest) {
        List<Path> files = new ArrayList<>();
        for (ElementKind kind : ElementKind.values()) {
            for (int partition = 0; partition < manifest.partitionCount(); partition++) {
                files.add(getDataFile(kind, partition));
            }
        }
        return files;
    }

    void forEachBlock(ElementKind kind, int partitionCount, Consumer<byte[]> action) throws IOException {
        for (int partition = 0; partition < partitionCount; partition++) {
            try (BlockFile.Reader blocks = new BlockFile.Reader(getDataFile(kind, partition))) {
                for (byte[] block = blocks.readBlock(); block != null; block = blocks.readBlock()) {
                    action.accept(block);
                }
            }
        }
    }
}
