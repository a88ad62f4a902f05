package io.stratagraph.runtime.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.UUID;

/** Blocking file operations whose effect survives a power loss. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /**
     * Replaces {@code file} atomically. An existing file keeps its owner, group and permissions, so that a process of
     * another user can still read it; a new one gets {@code attributes}.
     */
    public static void replaceFile(Path file, byte[] content, FileAttribute<?>... attributes) throws IOException {
        boolean exists = Files.exists(file);
        Path target = exists ? file.toRealPath() : file.toAbsolutePath();
        Path temporary = Files.createFile(
                target.resolveSibling(target.getFileName() + "." + UUID.randomUUID() + ".tmp"), attributes);
        try {
            Files.write(temporary, content);
            if (exists) {
                copyOwnership(target, temporary);
            }
            syncPath(temporary);
            Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        syncPath(target.resolveSibling("."));
    }

    private static void copyOwnership(Path source, Path target) throws IOException {
        PosixFileAttributes original = Files.readAttributes(source, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
        view.setOwner(original.owner());
        view.setGroup(original.group());
        view.setPermissions(original.permissions());
    }
}
