package io.stratagraph.client.archive;

import io.stratagraph.client.backup.BlockFile;
import io.stratagraph.client.files.GzipFileStream;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.Mutation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.IOUtils;

/** Temporary files among which mutations are divided by their element. Each keeps the order of an element's mutations. Thread-safe. */
final class MutationBuckets implements Closeable {
    static final int MAX_BUCKET_COUNT = 256;

    private static final int BLOCK_BYTES = 32 << 10;
    static final Codec<Mutation> CODEC = Codecs.forType(Mutation.class);

    /** Receives the mutations of a bucket, and returns false to stop. */
    interface Visitor {
        boolean visitMutation(Mutation mutation, int encodedByteCount) throws IOException;
    }

    private record Bucket(BlockFile.Writer file, ByteWriter block) implements Closeable {
        synchronized void addMutation(Mutation mutation) throws IOException {
            CODEC.encode(block, mutation);
            if (block.getSize() >= BLOCK_BYTES) {
                file.writeBlock(block.toByteArray());
                block.truncate(0);
            }
        }

        @Override
        public synchronized void close() throws IOException {
            try (file) {
                if (block.getSize() > 0) {
                    file.writeBlock(block.toByteArray());
                }
                file.finish();
            }
        }
    }

    private final int depth;
    private final List<Path> files = new ArrayList<>();
    private final List<Bucket> buckets = new ArrayList<>();

    /** {@code depth} is the number of times that the mutations were divided before. */
    MutationBuckets(Path directory, int bucketCount, int depth) throws IOException {
        this.depth = depth;
        for (int index = 0; index < bucketCount; index++) {
            files.add(Files.createTempFile(directory, "bucket-", ".gz"));
            buckets.add(new Bucket(
                    new BlockFile.Writer(new GzipFileStream(Files.newOutputStream(files.getLast()))),
                    new ByteWriter()));
        }
    }

    List<Path> getFiles() {
        return files;
    }

    void addMutation(Mutation mutation) throws IOException {
        long hash = Slots.hash(hashElement(ElementTable.getElementKey(mutation)) + depth);
        buckets.get(Math.floorMod(hash, buckets.size())).addMutation(mutation);
    }

    /** The edges of one source load fastest together, so only a bucket that was too large separates them. */
    private long hashElement(Object key) {
        if (key instanceof EdgeKey edge) {
            return depth == 0
                    ? edge.outVertex().getHash()
                    : Slots.hash(Slots.hash(edge.outVertex().getHash()
                                            + edge.label().hashCode())
                                    + edge.inVertex().getHash())
                            + edge.localId().getHash();
        }
        return ((ElementId) key).getHash();
    }

    /** Returns false if {@code visitor} has stopped the read. */
    static boolean readBucket(Path file, Visitor visitor) throws IOException {
        try (BlockFile.Reader blocks = new BlockFile.Reader(Files.newInputStream(file))) {
            for (byte[] block = blocks.readBlock(); block != null; block = blocks.readBlock()) {
                for (ByteReader reader = new ByteReader(block); reader.hasRemaining(); ) {
                    int offset = reader.getPosition();
                    Mutation mutation = CODEC.decode(reader);
                    if (!visitor.visitMutation(mutation, reader.getPosition() - offset)) {
                        return false;
                    }
                }
            }
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        Closeable[] openBuckets = buckets.toArray(Closeable[]::new);
        buckets.clear();
        IOUtils.close(openBuckets);
    }
}
