package io.stratagraph.protocol.index;

import io.stratagraph.model.Slots;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Summarizes a set of postings independently of their order, as one sum of 64-bit hashes per bucket, and collects the
 * postings of selected buckets. Equal sets have equal sums; unequal buckets collide with probability 2^-64.
 */
public final class PostingDigest {
    public static final int BUCKET_COUNT = 1024;
    private static final int MAX_KEPT_POSTING_BYTES = 64;

    /** The digest of a part of a set. */
    public record Part(long postingCount, long[] bucketSums, List<byte[]> selectedPostings) {}

    private final BitSet selectedBuckets;
    private final long[] bucketSums = new long[BUCKET_COUNT];
    private final List<byte[]> selectedPostings = new ArrayList<>();
    private long postingCount;

    public PostingDigest(BitSet selectedBuckets) {
        this.selectedBuckets = selectedBuckets;
    }

    public void add(byte[] posting) {
        long hash = Slots.hash(posting, 0, posting.length);
        int bucket = (int) (hash & (BUCKET_COUNT - 1));
        bucketSums[bucket] += Slots.hash(hash);
        postingCount++;
        if (selectedBuckets.get(bucket)) {
            selectedPostings.add(posting);
        }
    }

    public void add(Part part) {
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            bucketSums[bucket] += part.bucketSums()[bucket];
        }
        postingCount += part.postingCount();
        part.selectedPostings().forEach(posting -> selectedPostings.add(shortenKey(posting)));
    }

    /** Replaces the key of a long posting by its hash, which suffices to tell the postings of a vertex apart. */
    private static byte[] shortenKey(byte[] posting) {
        return posting.length <= MAX_KEPT_POSTING_BYTES
                ? posting
                : Postings.encode(new IntentRecord(
                        0,
                        Postings.getVertexId(posting),
                        IndexKeys.encodeLong(Slots.hash(posting, 0, IndexKeys.getKeyLength(posting))),
                        true,
                        0));
    }

    public Part toPart() {
        return new Part(postingCount, bucketSums, selectedPostings);
    }

    public long getPostingCount() {
        return postingCount;
    }

    public BitSet getSelectedBuckets() {
        return selectedBuckets;
    }

    public List<byte[]> getSelectedPostings() {
        return selectedPostings;
    }

    public BitSet findDifferentBuckets(PostingDigest other) {
        BitSet buckets = new BitSet(BUCKET_COUNT);
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            buckets.set(bucket, bucketSums[bucket] != other.bucketSums[bucket]);
        }
        return buckets;
    }
}
