package io.stratagraph.bench.check;

/**
 * The writes and links that one read must and may reflect.
 *
 * @param settledWriteCount every acknowledged write below this number belongs to a finished run and is required
 * @param sendMicros when the read was sent; a write acknowledged earlier is required
 * @param writeHorizon no write from this number upward had been sent when the answer arrived
 * @param linkedSinceMillis a traversal follows no link that was created earlier; every written link is later
 */
public record Visibility(int settledWriteCount, long sendMicros, int writeHorizon, long linkedSinceMillis) {}
