package io.stratagraph.bench.run;

import io.stratagraph.bench.client.RequestFailure;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.data.Mix;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.jspecify.annotations.Nullable;

/**
 * Stores what later runs and other generators must know in the graph itself, in unconnected vertices with the label
 * {@code benchmark_record} and reserved ids. It needs only Gremlin, so it works on any server.
 *
 * <p>A record is deflated, encoded in Base64 and split into chunks. Each chunk starts with a format version and a mark
 * that says whether more follow. Chunk 0 is written last, so a record appears atomically.
 */
public final class BenchmarkRecords {
    static final int MAX_GENERATOR_COUNT = 1 << 10;

    private static final String LABEL = "benchmark_record";
    private static final String CONTENT_KEY = "content";
    private static final String CONTINUED_PREFIX = "1+";
    private static final String LAST_PREFIX = "1.";
    private static final int CHUNK_LENGTH = 32_000;
    private static final int MAX_CHUNK_COUNT = 1 << 10;
    /** Above every id of the generated graph. Ids are multiples of 256, which JanusGraph requires. */
    private static final long FIRST_ID = 1L << 52;

    private static final GraphTraversalSource g = EmptyGraph.instance().traversal();

    /** The kinds of records. The order is part of the format. */
    enum Kind {
        DATASET,
        READY,
        SCHEDULE,
        OUTCOMES,
        MEASUREMENTS
    }

    private final StockSender sender;

    public BenchmarkRecords(StockSender sender) {
        this.sender = sender;
    }

    /** The state of {@code bench load} on a graph. */
    public record LoadState(DatasetSpec spec, int batchRowCount, boolean isComplete) {}

    /** The fields that a load state has stored in every release. Any mix but the standard one follows them. */
    record StoredLoadState(long edgeCount, long seed, IdFormat idFormat, int batchRowCount, boolean isComplete) {}

    static final Codec<LoadState> LOAD_STATE_CODEC =
            Codec.of(BenchmarkRecords::encodeLoadState, BenchmarkRecords::decodeLoadState);

    private static void encodeLoadState(ByteWriter writer, LoadState state) {
        DatasetSpec spec = state.spec();
        Codecs.forType(StoredLoadState.class)
                .encode(
                        writer,
                        new StoredLoadState(
                                spec.edgeCount(),
                                spec.seed(),
                                spec.idFormat(),
                                state.batchRowCount(),
                                state.isComplete()));
        if (spec.mix() != Mix.STANDARD) {
            Codecs.forType(Mix.class).encode(writer, spec.mix());
        }
    }

    private static LoadState decodeLoadState(ByteReader reader) {
        StoredLoadState stored = Codecs.forType(StoredLoadState.class).decode(reader);
        Mix mix = reader.hasRemaining() ? Codecs.forType(Mix.class).decode(reader) : Mix.STANDARD;
        return new LoadState(
                new DatasetSpec(stored.edgeCount(), stored.seed(), stored.idFormat(), mix),
                stored.batchRowCount(),
                stored.isComplete());
    }

    public @Nullable LoadState readLoadState() {
        byte[] bytes = read(Kind.DATASET, 0, 0);
        return bytes == null ? null : LOAD_STATE_CODEC.fromBytes(bytes);
    }

    public void writeLoadState(LoadState state) {
        write(Kind.DATASET, 0, 0, LOAD_STATE_CODEC.toBytes(state));
    }

    void write(Kind kind, int runNumber, int generatorIndex, byte[] content) {
        String text = Base64.getEncoder().encodeToString(deflateBytes(content));
        int chunkCount = Math.ceilDiv(text.length(), CHUNK_LENGTH);
        if (chunkCount > MAX_CHUNK_COUNT) {
            throw new IllegalStateException("A record of kind=%s needs chunkCount=%d; the limit is %d"
                    .formatted(kind, chunkCount, MAX_CHUNK_COUNT));
        }
        for (int chunk = chunkCount - 1; chunk >= 0; chunk--) {
            long id = getId(kind, runNumber, generatorIndex, chunk);
            String value = (chunk == chunkCount - 1 ? LAST_PREFIX : CONTINUED_PREFIX)
                    + text.substring(chunk * CHUNK_LENGTH, Math.min(text.length(), (chunk + 1) * CHUNK_LENGTH));
            // While JanusGraph is in batch-loading mode, V(id) alone finds a vertex for any id.
            sender.executeWithFailover(
                    generatorIndex,
                    g.V(id)
                            .has(CONTENT_KEY)
                            .fold()
                            .coalesce(__.unfold(), __.addV(LABEL).property(T.id, id))
                            .property(Cardinality.single, CONTENT_KEY, value)
                            .count());
        }
    }

    /**
     * Returns null if the record does not exist.
     *
     * @throws RequestFailure if no endpoint answers
     */
    byte @Nullable [] read(Kind kind, int runNumber, int generatorIndex) {
        StringBuilder text = new StringBuilder();
        for (int chunk = 0; ; chunk++) {
            long id = getId(kind, runNumber, generatorIndex, chunk);
            List<Object> values = sender.executeWithFailover(0, g.V(id).values(CONTENT_KEY));
            if (values.isEmpty()) {
                return null;
            }
            String value = values.getFirst().toString();
            if (!value.startsWith(LAST_PREFIX) && !value.startsWith(CONTINUED_PREFIX)) {
                throw new IllegalStateException("The benchmark record id=%d has an unsupported format".formatted(id));
            }
            text.append(value, LAST_PREFIX.length(), value.length());
            if (value.startsWith(LAST_PREFIX)) {
                return inflateBytes(Base64.getDecoder().decode(text.toString()));
            }
        }
    }

    private static long getId(Kind kind, int runNumber, int generatorIndex, int chunk) {
        long recordNumber = (runNumber * 8L + kind.ordinal()) * MAX_GENERATOR_COUNT + generatorIndex;
        return FIRST_ID + (recordNumber * MAX_CHUNK_COUNT + chunk) * 256;
    }

    private static byte[] deflateBytes(byte[] bytes) {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new DeflaterOutputStream(compressed)) {
            output.write(bytes);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return compressed.toByteArray();
    }

    private static byte[] inflateBytes(byte[] bytes) {
        try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
