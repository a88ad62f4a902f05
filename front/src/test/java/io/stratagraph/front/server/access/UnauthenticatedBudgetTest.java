package io.stratagraph.front.server.access;

import static io.stratagraph.front.server.access.UnauthenticatedBudget.MIN_EVICTION_AGE_NANOS;
import static io.stratagraph.front.server.access.UnauthenticatedBudget.SHARED_UNITS;
import static io.stratagraph.front.server.access.UnauthenticatedBudget.UNSHARED_UNITS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnauthenticatedBudgetTest {
    /** Allows 4 connections. */
    private final UnauthenticatedBudget budget = new UnauthenticatedBudget(1 << 20);

    private EmbeddedChannel openChannel(CompletableFuture<Void> login, long nowNanos) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(budget.openAccount(channel, login, nowNanos).createMeter());
        return channel;
    }

    /** Returns the count of pings that pass. */
    private static int sendPings(EmbeddedChannel channel, int pingCount) {
        for (int index = 0; index < pingCount && channel.isOpen(); index++) {
            channel.pipeline().fireChannelRead(new PingWebSocketFrame());
        }
        int passedCount = channel.inboundMessages().size();
        channel.releaseInbound();
        return passedCount;
    }

    @Test
    void leavesOnlyTheUnsharedUnitsAfterAFloodHasClosedItsConnection() {
        EmbeddedChannel flooder = openChannel(new CompletableFuture<>(), 0);
        assertThat(sendPings(flooder, 2 * SHARED_UNITS)).isEqualTo(SHARED_UNITS + UNSHARED_UNITS);
        assertThat(flooder.isOpen()).isFalse();

        assertThat(sendPings(openChannel(new CompletableFuture<>(), 0), SHARED_UNITS))
                .isEqualTo(UNSHARED_UNITS);
    }

    @Test
    void releasesTheUnitsAtTheLoginAndChargesNothingAfterIt() {
        CompletableFuture<Void> login = new CompletableFuture<>();
        EmbeddedChannel client = openChannel(login, 0);
        sendPings(client, SHARED_UNITS);
        login.complete(null);

        assertThat(sendPings(client, 2 * SHARED_UNITS)).isEqualTo(2 * SHARED_UNITS);
        assertThat(sendPings(openChannel(new CompletableFuture<>(), 0), SHARED_UNITS))
                .isEqualTo(SHARED_UNITS);
    }

    @Test
    void evictsOnlyConnectionsThatHadTimeToLogInOldestFirst() {
        EmbeddedChannel authenticated = openChannel(CompletableFuture.completedFuture(null), 0);
        EmbeddedChannel oldest = openChannel(new CompletableFuture<>(), 0);
        EmbeddedChannel next = openChannel(new CompletableFuture<>(), 1);
        openChannel(new CompletableFuture<>(), 2);
        openChannel(new CompletableFuture<>(), 3);
        assertThat(budget.tryEvictConnection(MIN_EVICTION_AGE_NANOS - 1)).isFalse();

        openChannel(new CompletableFuture<>(), 2 * MIN_EVICTION_AGE_NANOS);

        assertThat(oldest.isOpen()).isFalse();
        assertThat(next.isOpen()).isTrue();
        assertThat(budget.tryEvictConnection(2 * MIN_EVICTION_AGE_NANOS)).isTrue();
        assertThat(next.isOpen()).isFalse();
        assertThat(authenticated.isOpen()).isTrue();
    }
}
