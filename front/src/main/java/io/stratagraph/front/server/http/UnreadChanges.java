package io.stratagraph.front.server.http;

import io.stratagraph.front.server.lane.ClientConnection;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.model.StratagraphException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The responses with changes that a front server's clients have not read. A memory pool evicts only in favor of a smaller consumer, and a
 * response is smaller than the request that builds one, so stalled readers would block all others. Thread-safe.
 */
public final class UnreadChanges {
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int POOL_BYTES_PER_UNREAD_BYTE = 4;

    private record Response(long sentNanos, int byteCount) {}

    /** Oldest first. */
    private final SequencedMap<ClientConnection, Response> responses = new LinkedHashMap<>();

    /** The sum over {@link #responses}. */
    private long byteCount;

    synchronized void addResponse(ClientConnection connection, int responseBytes) {
        responses.put(connection, new Response(connection.getLane().loop().getNanos(), responseBytes));
        byteCount += responseBytes;
    }

    synchronized void removeResponse(ClientConnection connection) {
        Response response = responses.remove(connection);
        byteCount -= response == null ? 0 : response.byteCount;
    }

    /** Closes the connections with the oldest responses, until the others leave room for the request of {@code reader}. */
    synchronized void evictStalledReaders(ClientConnection reader) {
        long maxByteCount = reader.getLane().memory().getMaxBytes() / POOL_BYTES_PER_UNREAD_BYTE;
        while (byteCount > maxByteCount) {
            Map.Entry<ClientConnection, Response> oldest = responses.firstEntry();
            if (reader.getLane().loop().getNanos() - oldest.getValue().sentNanos < GRACE_NANOS) {
                return;
            }
            ClientConnection stalled = oldest.getKey();
            removeResponse(stalled);
            stalled.getLane()
                    .loop()
                    .execute(() -> stalled.abort(ClientError.of(StratagraphException.retryable(
                            "it has not read its changes, and another reader needs the memory"))));
        }
    }
}
