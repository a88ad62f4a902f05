package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.Slots;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.storage.ResultDecoder;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClaimExpiryTest {
    private static final int PARTITION = 0;

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();

    @Test
    void oneWatermarkExpiresMoreClaimsThanOneCommandRemoves() {
        List<ClaimKey> keys = selectPartitionKeys(40_000);
        long expiryTimestamp = client.getTimestamp();
        client.commit(keys.stream()
                .map(key -> new Mutation.PutClaim(key, new byte[] {1}, expiryTimestamp))
                .toArray(Mutation[]::new));
        assertThat(countStoredClaims(keys)).isEqualTo(keys.size());

        cluster.simulation.runFor(StorageCluster.OPTIONS.outcomeWindow().plusSeconds(3));

        assertThat(countStoredClaims(keys)).isZero();
        cluster.changeLeader(PARTITION);
        assertThat(countStoredClaims(keys)).isZero();
    }

    @Test
    void claimExpiresWithoutFurtherWrites() {
        List<ClaimKey> keys = selectPartitionKeys(100);
        client.commit(new Mutation.PutClaim(
                keys.getFirst(), new byte[] {1}, client.getTimestamp() + Timestamps.fromMillis(60_000)));

        cluster.simulation.runFor(Duration.ofSeconds(55));
        assertThat(countStoredClaims(keys)).isOne();
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(countStoredClaims(keys)).isZero();
    }

    private long countStoredClaims(List<ClaimKey> keys) {
        ReadRequest request =
                new ReadRequest(PARTITION, client.getEpoch(), client.getTimestamp(), new ReadOperation.Claims(keys));
        ReadResult result = ResultDecoder.getFirstResult(
                cluster.await(client.call(cluster.getLeader(PARTITION), StorageMethods.READ, request)));
        return ResultDecoder.decodeResults(result, Codecs.forType(byte[].class)).stream()
                .filter(value -> value.length > 0)
                .count();
    }

    private static List<ClaimKey> selectPartitionKeys(int candidateCount) {
        return IntStream.range(0, candidateCount)
                .mapToObj(index -> ClaimKey.forIdempotencyKey("key" + index))
                .filter(key -> Slots.getPartition(key.getSlot(), StorageCluster.PARTITION_COUNT) == PARTITION)
                .toList();
    }
}
