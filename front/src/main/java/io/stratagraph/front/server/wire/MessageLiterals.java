package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stratagraph.model.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/** A request with the positions of its strings, numbers, UUIDs and dates, in GraphBinary, in JSON and in the text of its script. */
public final class MessageLiterals {
    /** The version byte and the request id, after which the GraphBinary requests of one shape are equal but for their literals. */
    private static final int BINARY_HEADER_BYTES = 1 + 2 * Long.BYTES;

    private static final byte VERSION_BYTE = (byte) 0x81;

    private final RequestSyntax syntax;
    private final ByteBuf message;
    private final List<Literal> literals = new ArrayList<>();
    private final WireRequest request;

    /** The script of a GraphBinary message. */
    private @Nullable Literal script;

    /** Decodes {@code message}, which must have an array. Consumes nothing. */
    @SuppressWarnings("ReferenceEquality") // Another literal may equal the script.
    public MessageLiterals(RequestSyntax syntax, ByteBuf message) {
        this.syntax = syntax;
        this.message = message;
        if (syntax == RequestSyntax.GRAPH_BINARY) {
            GraphBinaryDecoder decoder = new GraphBinaryDecoder(message, GraphBinaryDecoder.REQUEST_TYPES);
            decoder.setLiteralVisitor(literal -> {
                literals.add(literal);
                return literal.value();
            });
            request = decoder.decodeRequest();
            Object gremlin = request.arguments().get(Tokens.ARGS_GREMLIN);
            script = literals.stream()
                    .filter(literal -> literal.value() == gremlin && gremlin instanceof String)
                    .findFirst()
                    .orElse(null);
            if (script != null) {
                literals.remove(script);
                literals.addAll(TextForm.findCandidates(message.array(), script.start() + Integer.BYTES, script.end()));
            }
        } else {
            request = syntax.decodeRequest(message);
            literals.addAll(TextForm.findCandidates(message.array(), getStart(message), getEnd(message)));
        }
    }

    /** Returns the position in its array from which two messages of one shape are equal but for their gaps, or -1 if it is malformed. */
    public static int findBodyStart(RequestSyntax syntax, ByteBuf message) {
        if (syntax != RequestSyntax.GRAPH_BINARY) {
            return getStart(message);
        }
        return (message.readableBytes() > BINARY_HEADER_BYTES && message.getByte(message.readerIndex()) == VERSION_BYTE)
                ? getStart(message) + BINARY_HEADER_BYTES
                : -1;
    }

    public static int getEnd(ByteBuf message) {
        return message.arrayOffset() + message.writerIndex();
    }

    public WireRequest getRequest() {
        return request;
    }

    /** Returns each literal of the request, and in text also what only resembles one. */
    public List<Literal> getLiterals() {
        return literals;
    }

    /**
     * Returns the literals that equal one of {@code values} and the {@link Literal.Frame}s that vary with them, in the order of their
     * positions. Returns null if two overlap, or if the request id is not found.
     */
    public @Nullable List<Literal> findGaps(List<Object> values) {
        List<Literal> gaps = new ArrayList<>(selectLiterals(values));
        if (script != null && gaps.stream().anyMatch(gap -> gap.form() instanceof TextForm)) {
            gaps.add(createFrame(Literal.Frame.SCRIPT_LENGTH, script.start(), script.start() + Integer.BYTES));
            gaps.add(createFrame(Literal.Frame.SCRIPT_END, script.end(), script.end()));
        }
        if (syntax == RequestSyntax.GRAPHSON) {
            List<Literal> ids = selectLiterals(List.of(request.id()));
            UUID otherId = new UUID(~request.id().getMostSignificantBits(), 0);
            if (ids.size() != 1
                    || !decodeRequest(Map.of(request.id(), otherId)).id().equals(otherId)) {
                return null;
            }
            gaps.add(createFrame(
                    Literal.Frame.REQUEST_ID,
                    ids.getFirst().start(),
                    ids.getFirst().end()));
        }
        gaps.sort(Comparator.comparingInt(Literal::start));
        for (int index = 1; index < gaps.size(); index++) {
            if (gaps.get(index).start() < gaps.get(index - 1).end()) {
                return null;
            }
        }
        return gaps;
    }

    /** Decodes the request again, with each literal that is a key of {@code replacements} replaced. Those must not overlap. */
    public WireRequest decodeRequest(Map<Object, Object> replacements) {
        if (syntax != RequestSyntax.GRAPH_BINARY) {
            return syntax.decodeRequest(
                    Unpooled.wrappedBuffer(replaceText(getStart(message), getEnd(message), replacements)));
        }
        Map<Integer, Object> valuesByStart = new HashMap<>();
        if (script != null) {
            byte[] text = replaceText(script.start() + Integer.BYTES, script.end(), replacements);
            valuesByStart.put(script.start(), new String(text, StandardCharsets.UTF_8));
        }
        GraphBinaryDecoder decoder = new GraphBinaryDecoder(message, GraphBinaryDecoder.REQUEST_TYPES);
        decoder.setLiteralVisitor(literal -> valuesByStart.getOrDefault(
                literal.start(), replacements.getOrDefault(literal.value(), literal.value())));
        return decoder.decodeRequest();
    }

    private byte[] replaceText(int start, int end, Map<Object, Object> replacements) {
        ByteWriter text = new ByteWriter();
        int position = start;
        for (Literal literal : literals) {
            Object replacement = replacements.get(literal.value());
            if (replacement != null && literal.form() instanceof TextForm form) {
                text.writeRaw(message.array(), position, literal.start() - position);
                text.writeRaw(form.formatValue(replacement).getBytes(StandardCharsets.UTF_8));
                position = literal.end();
            }
        }
        text.writeRaw(message.array(), position, end - position);
        return text.toByteArray();
    }

    private List<Literal> selectLiterals(List<Object> values) {
        return literals.stream()
                .filter(literal -> values.contains(literal.value()))
                .toList();
    }

    private static Literal createFrame(Literal.Frame frame, int start, int end) {
        return new Literal(frame, start, end, frame);
    }

    private static int getStart(ByteBuf message) {
        return message.arrayOffset() + message.readerIndex();
    }
}
