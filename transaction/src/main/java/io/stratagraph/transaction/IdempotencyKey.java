package io.stratagraph.transaction;

import java.util.List;

/**
 * The key under which a write is applied once.
 *
 * @param fingerprints digests of the write; two writes are the same if they have one in common
 */
public record IdempotencyKey(String name, List<String> fingerprints) {}
