package io.stratagraph.runtime.net;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.runtime.RpcException;

/** The wire form of a failed response: the name of its code or kind, and its message. */
final class ErrorCodecs {
    static final Codec<StratagraphException> ERROR = Codec.of(
            (writer, error) -> {
                writer.writeString(error.getCode().name());
                writer.writeString(error.getDetail());
            },
            reader -> new StratagraphException(ErrorCode.valueOf(reader.readString()), reader.readString()));

    static final Codec<RpcException> RPC_ERROR = Codec.of(
            (writer, error) -> {
                writer.writeString(error.getKind().name());
                writer.writeString(String.valueOf(error.getMessage()));
            },
            reader -> new RpcException(RpcException.Kind.valueOf(reader.readString()), reader.readString()));

    private ErrorCodecs() {}
}
