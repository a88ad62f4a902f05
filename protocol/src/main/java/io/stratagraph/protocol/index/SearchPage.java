package io.stratagraph.protocol.index;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of candidates.
 *
 * @param postings in the format of {@link Postings}, distinct and in the requested direction
 * @param cursor the page is complete up to and including this byte string; null if it is complete to the end
 */
public record SearchPage(List<byte[]> postings, byte @Nullable [] cursor) implements SearchResponse {}
