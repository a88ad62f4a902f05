package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stratagraph.model.codec.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** GraphBinary 1, and the variant for Gremlin Console in which every result is its string form. */
public final class GraphBinaryFormat implements WireFormat {
    static final String MIME_TYPE = "application/vnd.graphbinary-v1.0";
    static final String STRING_RESULTS_MIME_TYPE = MIME_TYPE + "-stringd";

    public static final GraphBinaryFormat STANDARD = new GraphBinaryFormat(false);
    static final GraphBinaryFormat STRING_RESULTS = new GraphBinaryFormat(true);

    private final boolean resultsAsStrings;

    private GraphBinaryFormat(boolean resultsAsStrings) {
        this.resultsAsStrings = resultsAsStrings;
    }

    @Override
    public String getMimeType() {
        return resultsAsStrings ? STRING_RESULTS_MIME_TYPE : MIME_TYPE;
    }

    @Override
    public WireRequest decodeRequest(ByteBuf input) {
        return new GraphBinaryDecoder(input, GraphBinaryDecoder.REQUEST_TYPES).decodeRequest();
    }

    @Override
    public RequestHeader decodeHeader(ByteBuf input) {
        return new GraphBinaryDecoder(RequestHeader.slicePrefix(input), GraphBinaryDecoder.HEADER_TYPES).decodeHeader();
    }

    @Override
    public @Nullable RequestSummary summarizeRequest(ByteBuf input) {
        return RequestSummary.summarizeGraphBinary(input);
    }

    @Override
    public ByteBuf encodeResponse(WireResponse response) throws IOException {
        ByteWriter output = new ByteWriter(response.estimateBytes());
        response.driver().checkResults(response.results(), true);
        new GraphBinaryEncoder(output, response.driver()).encodeResponse(response, resultsAsStrings);
        return Unpooled.wrappedBuffer(output.getBuffer()).writerIndex(output.getSize());
    }

    /** A response ends with the count of its results, and then the results. */
    @Override
    public ByteBuf joinResponses(ByteBuf emptyResponse, Collection<ByteBuf> responses) {
        int countIndex = emptyResponse.readableBytes() - Integer.BYTES;
        List<ByteBuf> parts = new ArrayList<>(List.of(emptyResponse));
        int resultCount = 0;
        for (ByteBuf response : responses) {
            resultCount += response.skipBytes(countIndex).readInt();
            parts.add(response);
        }
        emptyResponse.setInt(countIndex, resultCount);
        return Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new));
    }
}
