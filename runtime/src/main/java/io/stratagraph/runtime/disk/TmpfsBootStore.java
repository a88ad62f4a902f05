package io.stratagraph.runtime.disk;

import io.stratagraph.runtime.BootStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link BootStore} in one sparse, locked file on a tmpfs. The file's name includes the kernel's boot id.
 *
 * <pre>
 * slot = checksum:i32 length:u8 value     at a multiple of 256 bytes; the CRC-32C covers the length and the value
 * </pre>
 */
final class TmpfsBootStore implements BootStore, AutoCloseable {
    static final Path DEFAULT_DIRECTORY = Path.of("/dev/shm");

    private static final Logger LOG = LoggerFactory.getLogger(TmpfsBootStore.class);
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Duration MAX_UNUSED_AGE = Duration.ofDays(1);
    private static final int SLOT_BYTES = 256;
    private static final int HEADER_BYTES = Integer.BYTES + 1;

    private final Path path;
    private final FileChannel file;
    private final DiskContext context;

    private TmpfsBootStore(Path path, FileChannel file, DiskContext context) {
        this.path = path;
        this.file = file;
        this.context = context;
    }

    /** Opens the store {@code name}, or logs why it is unusable. Its file must have the same owner as {@code ownedFile}. */
    static Optional<TmpfsBootStore> open(Path directory, String name, Path ownedFile, DiskContext context) {
        try {
            if (!Files.getFileStore(directory).type().equals("tmpfs")) {
                throw new IOException("it is not a tmpfs");
            }
            Path path = directory.resolve(FileDisk.checkName("stratagraph-%s-%s".formatted(name, readBootId())));
            deleteAbandonedStores(directory, path);
            return Optional.of(new TmpfsBootStore(path, openLocked(path, ownedFile), context));
        } catch (IOException e) {
            LOG.warn(
                    "Cannot keep a restart record in directory={}, so a restart of this process counts as a reboot: {}",
                    directory,
                    e.toString());
            return Optional.empty();
        }
    }

    @Override
    public byte[] read(int slot) {
        ByteBuffer content = ByteBuffer.allocate(SLOT_BYTES);
        try {
            file.read(content, (long) slot * SLOT_BYTES);
        } catch (IOException e) {
            throw context.reportError("read", path, e);
        }
        int length = Math.min(Byte.toUnsignedInt(content.get(Integer.BYTES)), MAX_VALUE_BYTES);
        return content.getInt(0) == computeChecksum(content, length)
                ? Arrays.copyOfRange(content.array(), HEADER_BYTES, HEADER_BYTES + length)
                : new byte[0];
    }

    @Override
    public void write(int slot, byte[] value) {
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + Objects.checkIndex(value.length, MAX_VALUE_BYTES + 1));
        content.put(Integer.BYTES, (byte) value.length).put(HEADER_BYTES, value);
        content.putInt(0, computeChecksum(content, value.length));
        try {
            while (content.hasRemaining()) {
                file.write(content, (long) slot * SLOT_BYTES + content.position());
            }
        } catch (IOException e) {
            // A full tmpfs refuses only new pages, whose slots stay empty. An outdated value must never be relied on.
            if (read(slot).length > 0) {
                throw context.reportError("write", path, e);
            }
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** Deletes the stores that no process holds and that are older than {@link #MAX_UNUSED_AGE}. Their nodes then start as after a reboot. */
    private static void deleteAbandonedStores(Path directory, Path ownPath) throws IOException {
        Instant cutoff = Instant.now().minus(MAX_UNUSED_AGE);
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "stratagraph-*-" + readBootId())) {
            for (Path path : paths) {
                try {
                    if (!path.equals(ownPath)
                            && Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
                            && Files.getLastModifiedTime(path).toInstant().isBefore(cutoff)) {
                        deleteIfUnlocked(path);
                    }
                } catch (IOException e) {
                    LOG.debug("Cannot delete the restart record in file={}: {}", path, e.toString());
                }
            }
        }
    }

    private static void deleteIfUnlocked(Path path) throws IOException {
        try (FileChannel file =
                FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            if (file.tryLock() != null) {
                Files.delete(path);
            }
        }
    }

    private static String readBootId() throws IOException {
        return Files.readAllLines(BOOT_ID_FILE).getFirst();
    }

    private static FileChannel openLocked(Path path, Path ownedFile) throws IOException {
        FileChannel file = FileChannel.open(
                path,
                Set.of(
                        StandardOpenOption.CREATE,
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        LinkOption.NOFOLLOW_LINKS),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            if (!Files.getOwner(path).equals(Files.getOwner(ownedFile))) {
                throw new IOException(path + " belongs to another user");
            }
            if (file.tryLock() == null) {
                throw new IOException(path + " is locked by another process");
            }
            return file;
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    private static int computeChecksum(ByteBuffer content, int valueLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.slice(Integer.BYTES, 1 + valueLength));
        return (int) checksum.getValue();
    }
}
