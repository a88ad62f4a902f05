package io.stratagraph.front.server;

/** Identifies a session. Users who choose the same {@code sessionId} have separate sessions. */
record SessionKey(String userName, String sessionId) {
    static final int MAX_ID_LENGTH = 256;
}
