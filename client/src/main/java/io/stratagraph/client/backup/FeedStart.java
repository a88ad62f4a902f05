package io.stratagraph.client.backup;

/**
 * The content of a backup's {@code feed.json}.
 *
 * @param cursor where the change feed continues the snapshot
 * @param epochMillis the time of the snapshot. Release 0.4.0 wrote one up to some seconds later
 */
public record FeedStart(String cursor, long epochMillis) {}
