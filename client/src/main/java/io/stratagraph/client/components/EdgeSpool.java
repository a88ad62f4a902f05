package io.stratagraph.client.components;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A temporary file of edges, as pairs of vertex numbers. It saves a second scan of the cluster once all degrees are known, and
 * is removed even if the process is killed. Thread-safe.
 */
final class EdgeSpool implements AutoCloseable {
    static final int EDGE_BYTES = 2 * Integer.BYTES;

    /** The location of the edges of one {@link #appendEdges} call. */
    record Block(long offset, int byteCount) {}

    interface EdgeVisitor {
        void visitEdge(int source, int target);
    }

    private final FileChannel file;
    private final AtomicLong fileSize = new AtomicLong();

    EdgeSpool() throws IOException {
        file = FileChannel.open(
                Files.createTempFile("stratagraph-edges", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    Block appendEdges(ByteBuffer edges) throws IOException {
        Block block = new Block(fileSize.getAndAdd(edges.limit()), edges.limit());
        while (edges.hasRemaining()) {
            file.write(edges, block.offset() + edges.position());
        }
        return block;
    }

    void visitEdges(Block block, EdgeVisitor visitor) throws IOException {
        ByteBuffer edges = ByteBuffer.allocate(block.byteCount());
        while (edges.hasRemaining()) {
            if (file.read(edges, block.offset() + edges.position()) < 0) {
                throw new IOException("The temporary file ends within " + block);
            }
        }
        for (edges.flip(); edges.hasRemaining(); ) {
            visitor.visitEdge(edges.getInt(), edges.getInt());
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
