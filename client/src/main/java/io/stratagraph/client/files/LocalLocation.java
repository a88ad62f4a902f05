package io.stratagraph.client.files;

import io.stratagraph.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** A file or directory on this machine. */
public record LocalLocation(Path path) implements Location {
    @Override
    public LocalLocation resolve(String name) {
        return new LocalLocation(path.resolve(name));
    }

    @Override
    public String getName() {
        return path.getFileName().toString();
    }

    @Override
    public boolean isFile() {
        return Files.isRegularFile(path);
    }

    @Override
    public boolean isDirectory() {
        return Files.isDirectory(path);
    }

    @Override
    public boolean exists() {
        return Files.exists(path);
    }

    @Override
    public long getSize() throws IOException {
        return Files.size(path);
    }

    @Override
    public List<Location> listEntries() throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.sorted().<Location>map(LocalLocation::new).toList();
        }
    }

    @Override
    public InputStream openInput() throws IOException {
        return Files.newInputStream(path);
    }

    @Override
    public byte[] readBytes() throws IOException {
        return Files.readAllBytes(path);
    }

    @Override
    public void createDirectory() throws IOException {
        if (!exists()) {
            Files.createDirectories(path);
            if (path.getFileSystem().supportedFileAttributeViews().contains("posix")) {
                Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
            }
        }
    }

    @Override
    public void replaceFile(byte[] content) throws IOException {
        DurableFiles.replaceFile(path, content);
    }

    @Override
    public DirectoryClaim claimDirectory(String marker) throws IOException {
        return new LocalClaim(path, Files.createDirectory(path.resolve(marker)));
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
