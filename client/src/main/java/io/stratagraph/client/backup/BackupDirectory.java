package io.stratagraph.client.backup;

import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import io.stratagraph.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The files of one backup: {@link BlockFile}s, a {@link BackupManifest}, and their checksums in the format of {@code
 * sha256sum}. The checksum file is written last, after all others are durable, so a backup without one is incomplete.
 * File names are computed and never read from the backup.
 */
public record BackupDirectory(Path path) {
    private static final String MANIFEST_NAME = "manifest.json";
    private static final String CHECKSUMS_NAME = "SHA256SUMS";

    Path getDataFile(ElementKind kind, int partition) {
        return path.resolve(kind.getFileStem(partition) + ".gz");
    }

    /** Writes the manifest and the checksums. The data files must be durable. */
    void complete(BackupManifest manifest) throws IOException {
        Path manifestFile = path.resolve(MANIFEST_NAME);
        Files.write(manifestFile, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest));
        List<Path> files = getDataFiles(manifest);
        files.add(manifestFile);
        DurableFiles.syncPath(manifestFile);
        String checksums = files.parallelStream()
                .map(file -> computeChecksumLine(file) + "\n")
                .collect(Collectors.joining());
        DurableFiles.replaceFile(path.resolve(CHECKSUMS_NAME), checksums.getBytes(StandardCharsets.UTF_8));
        DurableFiles.syncPath(path.resolve(".."));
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
        return computeChecksum(path.resolve(CHECKSUMS_NAME));
    }

    private void verifyFiles(List<Path> files, Set<String> checksumLines) {
        String problems = files.parallelStream()
                .filter(file -> !Files.isRegularFile(file) || !checksumLines.contains(computeChecksumLine(file)))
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

    private static String computeChecksumLine(Path file) {
        return computeChecksum(file) + "  " + file.getFileName();
    }

    private static String computeChecksum(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(digest.digest());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JDK lacks SHA-256", e);
        }
    }
}
