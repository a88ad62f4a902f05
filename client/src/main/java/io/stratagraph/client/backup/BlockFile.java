package io.stratagraph.client.backup;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** A data file of a backup: a gzip stream of blocks, each after its 4-byte length, and then a length of 0. */
public final class BlockFile {
    private static final int BUFFER_BYTES = 1 << 16;

    private BlockFile() {}

    /** Writes a new file, which is complete once it is closed after {@link #finish}. */
    public static final class Writer implements AutoCloseable {
        private final DataOutputStream output;

        public Writer(OutputStream gzipFile) {
            output = new DataOutputStream(gzipFile);
        }

        public void writeBlock(byte[] block) throws IOException {
            output.writeInt(block.length);
            output.write(block);
        }

        public void finish() throws IOException {
            output.writeInt(0);
        }

        @Override
        public void close() throws IOException {
            output.close();
        }
    }

    /** Reads the blocks in order. */
    public static final class Reader implements AutoCloseable {
        private final DataInputStream input;

        public Reader(InputStream gzipFile) throws IOException {
            input = new DataInputStream(new BufferedInputStream(new GZIPInputStream(gzipFile, BUFFER_BYTES)));
        }

        /** Returns null after the last block, once the checksum of the gzip stream has matched. */
        public byte @Nullable [] readBlock() throws IOException {
            int length = input.readInt();
            if (length < 0 || (length == 0 && input.read() >= 0)) {
                throw new ZipException("invalid block length=" + length);
            }
            return length == 0 ? null : input.readNBytes(length);
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }
}
