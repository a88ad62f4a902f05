package io.stratagraph.front.server.session;

/** Identifies a session. Users who choose the same {@code sessionId} have separate sessions. */
public record SessionKey(String userName, String sessionId) {
    public static final int MAX_ID_LENGTH = 256;
}
