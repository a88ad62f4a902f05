package io.stratagraph.runtime.net;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.runtime.CallHeader;
import io.stratagraph.runtime.work.WorkClass;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The wire format of the messages in a frame.
 *
 * <pre>
 * request      = 0 header length:i32 payload
 * cancellation = 1 header
 * header       = methodId:u8 workClass:u8 partition callId [timeoutMillis]     a one-way request has no timeout
 * response     = status:u8 callId length:i32 payload
 * </pre>
 */
final class Envelopes {
    static final int MAX_MESSAGE_BYTES = 128 << 20;

    /** The ordinal is part of the wire format. */
    enum Status {
        COMPLETE,
        REFUSED,
        FAILED,
        PARTIAL
    }

    /** A request, or its cancellation if {@code payload} is null. */
    record Request(CallHeader header, @Nullable ByteReader payload) {}

    record Response(Status status, long callId, ByteReader payload) {}

    private static final Codec<WorkClass> WORK_CLASS_CODEC = Codecs.forType(WorkClass.class);
    private static final Codec<Status> STATUS_CODEC = Codecs.forType(Status.class);
    private static final long NANOS_PER_MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);

    private Envelopes() {}

    static <Q> void writeRequest(ByteWriter writer, CallHeader header, Codec<Q> codec, Q request) {
        writeHeader(writer, false, header);
        writePayload(writer, codec, request);
    }

    static void writeCancellation(ByteWriter writer, CallHeader header) {
        writeHeader(writer, true, header);
    }

    static Request readRequest(ByteReader reader) {
        boolean isCancellation = reader.readBoolean();
        int methodId = reader.readByte();
        WorkClass workClass = WORK_CLASS_CODEC.decode(reader);
        int partition = (int) reader.readSignedVarLong();
        long callId = reader.readVarLong();
        long timeoutNanos = callId == CallHeader.ONE_WAY_CALL_ID
                ? CallHeader.MAX_TIMEOUT_NANOS
                : reader.readVarLong() * NANOS_PER_MILLISECOND;
        return new Request(
                new CallHeader(methodId, workClass, partition, callId, timeoutNanos),
                isCancellation ? null : reader.readSlice(reader.readInt()));
    }

    static <R> void writeResponse(ByteWriter writer, Status status, long callId, Codec<R> codec, R response) {
        STATUS_CODEC.encode(writer, status);
        writer.writeVarLong(callId);
        writePayload(writer, codec, response);
    }

    static Response readResponse(ByteReader reader) {
        return new Response(STATUS_CODEC.decode(reader), reader.readVarLong(), reader.readSlice(reader.readInt()));
    }

    private static void writeHeader(ByteWriter writer, boolean isCancellation, CallHeader header) {
        writer.writeBoolean(isCancellation);
        writer.writeByte(header.methodId());
        WORK_CLASS_CODEC.encode(writer, header.workClass());
        writer.writeSignedVarLong(header.partition());
        writer.writeVarLong(header.callId());
        if (!header.isOneWay()) {
            writer.writeVarLong(Math.ceilDiv(header.timeoutNanos(), NANOS_PER_MILLISECOND));
        }
    }

    private static <T> void writePayload(ByteWriter writer, Codec<T> codec, T value) {
        int lengthOffset = writer.getSize();
        writer.writeInt(0);
        codec.encode(writer, value);
        int length = writer.getSize() - lengthOffset - Integer.BYTES;
        if (length > MAX_MESSAGE_BYTES) {
            throw StratagraphException.invalidRequest(
                    "A message of %d bytes exceeds maxMessageBytes=%d".formatted(length, MAX_MESSAGE_BYTES));
        }
        writer.setInt(lengthOffset, length);
    }
}
