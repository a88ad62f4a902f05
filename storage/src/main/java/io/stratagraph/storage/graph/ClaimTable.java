package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes, reads and expires the claims of one partition. A stored value is the expiry timestamp and the claim's value.
 *
 * <p>Invariant: a {@link KeySpace#CLAIM_EXPIRY} key exists exactly for each stored claim whose expiry is not 0.
 */
final class ClaimTable {
    private static final int MAX_EXPIRED_PER_CALL = 4096;

    private final VersionedStore store;
    private final KeyLayout layout;
    private Schema schema = Schema.EMPTY;

    /** No stored claim expires below this. It lets {@link #expire} skip the tombstones of earlier calls. */
    private long minExpiryTimestamp;

    ClaimTable(VersionedStore store, KeyLayout layout) {
        this.store = store;
        this.layout = layout;
    }

    void setSchema(Schema newSchema) {
        schema = newSchema;
    }

    boolean belongsToDroppedIndex(ClaimKey claim) {
        int indexId = claim.getIndexId();
        for (IndexDefinition index : schema.indexes()) {
            if (index.id() == indexId) {
                return false;
            }
        }
        return indexId >= 0 && indexId < schema.nextIndexId();
    }

    void put(Mutation.PutClaim claim, long timestamp) {
        ByteWriter value = new ByteWriter();
        value.writeVarLong(claim.expiryTimestamp());
        value.writeRaw(claim.value());
        if (claim.isKnownFree()) {
            store.write(layout.getClaimKey(claim.key()), timestamp, null, value.toByteArray(), null);
        } else {
            replace(claim.key(), timestamp, value.toByteArray());
        }
        if (claim.expiryTimestamp() != 0) {
            store.writeUnversioned(
                    getExpiryKey(claim.expiryTimestamp(), claim.key().getBytes()), new byte[0]);
            minExpiryTimestamp = Math.min(minExpiryTimestamp, claim.expiryTimestamp());
        }
    }

    void remove(ClaimKey claim, long timestamp) {
        replace(claim, timestamp, null);
    }

    boolean mayHaveExpired(long timestamp) {
        return minExpiryTimestamp < timestamp;
    }

    boolean hasChangedSince(ClaimKey claim, long timestamp) {
        return store.hasChangeAfter(layout.getClaimKey(claim), VersionedStore.ALL_LABELS, timestamp, change -> true);
    }

    KeyReader createReader() {
        return new KeyReader(KeySpace.CLAIM) {
            @Override
            void writeAnswers(ProbedGroups groups, int firstKey, int endKey, long timestamp, ByteWriter output) {
                for (int key = firstKey; key < endKey; key++) {
                    checkMaintained(ClaimKey.CODEC.decode(groups.getOwner(key).newReader()));
                    ByteReader reader = groups.getValue(key, timestamp).newReader();
                    if (reader.hasRemaining()) {
                        reader.readVarLong();
                    }
                    output.writeBytes(reader.readRaw(reader.getRemaining()));
                }
            }
        };
    }

    /** Removes a bounded number of the claims that expire below {@code timestamp}, from all snapshots. */
    void expire(long timestamp) {
        if (!mayHaveExpired(timestamp)) {
            return;
        }
        List<byte[]> expiredKeys = new ArrayList<>();
        byte[] fromKey = getExpiryKey(minExpiryTimestamp, new byte[0]);
        minExpiryTimestamp = Long.MAX_VALUE;
        try (EntryCursor cursor = store.scanNewest(fromKey, layout.getEndKey(KeySpace.CLAIM_EXPIRY), false)) {
            while (cursor.next()) {
                long expiryTimestamp = readExpiryKey(cursor.getKey()).readLong();
                if (expiryTimestamp >= timestamp || expiredKeys.size() == MAX_EXPIRED_PER_CALL) {
                    minExpiryTimestamp = expiryTimestamp;
                    break;
                }
                expiredKeys.add(cursor.getKey());
            }
        }
        for (byte[] expiryKey : expiredKeys) {
            ByteReader reader = readExpiryKey(expiryKey);
            reader.skip(Long.BYTES);
            store.writeUnversioned(layout.getClaimKey(new ClaimKey(reader.readRaw(reader.getRemaining()))), null);
            store.writeUnversioned(expiryKey, null);
        }
    }

    /** Refuses a claim that writes no longer maintain, whose reader has a stale schema. */
    private void checkMaintained(ClaimKey claim) {
        if (belongsToDroppedIndex(claim)) {
            throw StratagraphException.retryable("The unique index with id=%d is not in schemaVersion=%d"
                    .formatted(claim.getIndexId(), schema.version()));
        }
    }

    private void replace(ClaimKey claim, long timestamp, byte @Nullable [] after) {
        byte[] key = layout.getClaimKey(claim);
        byte[] before = store.getNewestWithoutCaching(key);
        long oldExpiryTimestamp = before == null ? 0 : new ByteReader(before).readVarLong();
        if (oldExpiryTimestamp != 0) {
            store.writeUnversioned(getExpiryKey(oldExpiryTimestamp, claim.getBytes()), null);
        }
        store.write(key, timestamp, before, after, null);
    }

    private byte[] getExpiryKey(long expiryTimestamp, byte[] claimBytes) {
        ByteWriter writer = new ByteWriter();
        layout.startKey(writer, KeySpace.CLAIM_EXPIRY);
        writer.truncate(writer.getSize() - Integer.BYTES);
        writer.writeLong(expiryTimestamp);
        writer.writeRaw(claimBytes);
        return writer.toByteArray();
    }

    private ByteReader readExpiryKey(byte[] expiryKey) {
        ByteReader reader = new ByteReader(expiryKey);
        reader.skip(layout.getOwnerOffset() - Integer.BYTES);
        return reader;
    }
}
