package io.stratagraph.bench.client;

import io.netty.buffer.Unpooled;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.util.message.ResponseMessage;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.SerializationException;
import org.jspecify.annotations.Nullable;

/** The results of one request, which TinkerPop's serializer decodes on first access, so not on the sending thread. Not thread-safe. */
final class EncodedResults extends AbstractList<Object> {
    private static final GraphBinaryMessageSerializerV1 SERIALIZER = new GraphBinaryMessageSerializerV1();

    private final List<byte[]> messages = new ArrayList<>(1);
    private @Nullable List<Object> results;

    static ResponseMessage decodeMessage(byte[] message) {
        try {
            return SERIALIZER.deserializeResponse(Unpooled.wrappedBuffer(message));
        } catch (SerializationException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Must precede the first access. */
    void addMessage(byte[] message) {
        messages.add(message);
    }

    @Override
    public Object get(int index) {
        return decodeResults().get(index);
    }

    @Override
    public int size() {
        return decodeResults().size();
    }

    private List<Object> decodeResults() {
        if (results == null) {
            List<Object> decoded = new ArrayList<>();
            for (byte[] message : messages) {
                if (decodeMessage(message).getResult().getData() instanceof List<?> batch) {
                    batch.forEach(result -> Traversers.addExpanded(result, decoded));
                }
            }
            results = decoded;
        }
        return results;
    }
}
