package io.stratagraph.client.files;

import io.stratagraph.runtime.disk.DurableFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.output.ProxyOutputStream;

/** The marker is {@code stagingDirectory}. Every change is a rename into or out of it, so the file system enforces a revocation. */
record LocalClaim(Path directory, Path stagingDirectory) implements DirectoryClaim {
    @Override
    public boolean isRevoked() {
        return !Files.exists(stagingDirectory);
    }

    @Override
    public OutputStream createFile(String path) throws IOException {
        Path staged = generateStagedPath();
        FileOutputStream file = new FileOutputStream(staged.toFile());
        try {
            Files.move(staged, directory.resolve(path), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            file.close();
            throw e;
        }
        return new ProxyOutputStream(file) {
            @Override
            public void close() throws IOException {
                try (file) {
                    file.getFD().sync();
                }
            }
        };
    }

    @Override
    public void writeFile(String path, byte[] content) throws IOException {
        Path staged = Files.write(generateStagedPath(), content);
        DurableFiles.syncPath(staged);
        Path file = Files.move(staged, directory.resolve(path), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncPath(file.resolveSibling("."));
    }

    @Override
    public boolean allowsLateDeletion() {
        return false;
    }

    @Override
    public void deleteEntry(String path) throws IOException {
        PathUtils.delete(Files.move(directory.resolve(path), generateStagedPath(), StandardCopyOption.ATOMIC_MOVE));
    }

    /** An open file of another claim is replaced or deleted, and never written in place. */
    @Override
    public void cancelPendingWrites() {}

    @Override
    public void syncDirectory() throws IOException {
        DurableFiles.syncPath(directory);
    }

    @Override
    public void release() throws IOException {
        PathUtils.cleanDirectory(stagingDirectory);
        Files.delete(stagingDirectory);
        try {
            Files.deleteIfExists(stagingDirectory.getParent());
        } catch (DirectoryNotEmptyException _) {
            // The entries are those of another claim.
        }
        syncDirectory();
        DurableFiles.syncPath(directory.resolve(".."));
    }

    private Path generateStagedPath() {
        return stagingDirectory.resolve(UUID.randomUUID().toString());
    }
}
