package io.stratagraph.client.backup;

import io.stratagraph.client.files.Location;
import io.stratagraph.client.snapshot.Checksums;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A gzip file that has matched its SHA-256. A restore reads it again and uses its first bytes long before the last, so each later read
 * compares every chunk with the verified one before it returns a byte of it.
 */
record VerifiedFile(Location location, IntList chunkChecksums) {
    private static final int CHUNK_BYTES = 256 << 10;

    /** Passes the checksum of each chunk to a listener before it returns the chunk. The end of the file is one empty chunk. */
    private static final class ChunkStream extends InputStream {
        private final InputStream file;
        private final IOConsumer<Integer> checksumListener;
        private ByteArrayInputStream chunk = new ByteArrayInputStream(new byte[0]);
        private boolean hasEnded;

        ChunkStream(InputStream file, IOConsumer<Integer> checksumListener) {
            this.file = file;
            this.checksumListener = checksumListener;
        }

        @Override
        public int read() throws IOException {
            return getChunk().read();
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            return length == 0 ? 0 : getChunk().read(buffer, offset, length);
        }

        private ByteArrayInputStream getChunk() throws IOException {
            if (chunk.available() == 0 && !hasEnded) {
                byte[] bytes = file.readNBytes(CHUNK_BYTES);
                CRC32C checksum = new CRC32C();
                checksum.update(bytes);
                checksumListener.accept((int) checksum.getValue());
                chunk = new ByteArrayInputStream(bytes);
                hasEnded = bytes.length == 0;
            }
            return chunk;
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }

    /**
     * Returns null if the file lacks {@code expectedChecksum}, or is no valid gzip stream. Releases up to 0.4.0 computed the checksum from
     * the stored file, so only the stream's own reveals the damage of an upload.
     */
    static @Nullable VerifiedFile tryVerify(Location location, String expectedChecksum) throws IOException {
        MessageDigest digest = Checksums.createSha256();
        IntList chunkChecksums = new IntArrayList();
        try (InputStream file = new ChunkStream(
                        new DigestInputStream(location.openInput(), digest),
                        checksum -> chunkChecksums.add(checksum.intValue()));
                InputStream content = new GZIPInputStream(file, CHUNK_BYTES)) {
            content.transferTo(OutputStream.nullOutputStream());
            file.transferTo(OutputStream.nullOutputStream());
        } catch (ZipException | EOFException _) {
            return null;
        }
        return Checksums.finishChecksum(digest).equals(expectedChecksum)
                ? new VerifiedFile(location, chunkChecksums)
                : null;
    }

    InputStream openInput() throws IOException {
        IntIterator expectedChecksums = chunkChecksums.iterator();
        return new ChunkStream(location.openInput(), checksum -> {
            if (!expectedChecksums.hasNext() || expectedChecksums.nextInt() != checksum) {
                throw new IOException(location + " differs from the bytes that were verified");
            }
        });
    }
}
