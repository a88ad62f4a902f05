package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalMetrics;

/** Encodes the result of {@code explain()} or {@code profile()} as plain text. It has no requests. */
public enum PlanTextFormat implements WireFormat {
    // graph-notebook shows a report only if it contains the title of Neptune's.
    EXPLAIN("Stratagraph plan (in place of Neptune Gremlin Explain)"),
    PROFILE("Stratagraph profile (in place of Neptune Gremlin Profile)");

    private final String title;

    PlanTextFormat(String title) {
        this.title = title;
    }

    @Override
    public String getMimeType() {
        return "text/plain; charset=utf-8";
    }

    @Override
    public WireRequest decodeRequest(ByteBuf input) {
        throw new UnsupportedOperationException("No request is plain text");
    }

    @Override
    public RequestHeader decodeHeader(ByteBuf input) {
        throw new UnsupportedOperationException("No request is plain text");
    }

    @Override
    public ByteBuf encodeResponse(WireResponse response) {
        ByteBuf output = WireResponse.createBuffer(response.estimateBytes());
        for (Object report : Objects.requireNonNullElse(response.results(), List.of())) {
            output.writeCharSequence(title + "\n\n" + report + "\n", StandardCharsets.UTF_8);
            if (report instanceof TraversalMetrics metrics) {
                double millis = metrics.getDuration(TimeUnit.MICROSECONDS) / 1e3;
                output.writeCharSequence(
                        String.format(Locale.ROOT, "\nRuntime (ms)\nQuery Execution: %.3f\n", millis),
                        StandardCharsets.UTF_8);
            }
        }
        return output;
    }

    @Override
    public ByteBuf joinResponses(ByteBuf emptyResponse, Collection<ByteBuf> responses) {
        return Unpooled.wrappedBuffer(responses.toArray(ByteBuf[]::new));
    }
}
