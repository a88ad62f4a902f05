package io.stratagraph.front.server.access;

import static io.stratagraph.front.server.access.UnauthenticatedBudget.MAX_ADDRESS_UNITS;
import static io.stratagraph.front.server.access.UnauthenticatedBudget.MAX_CONTROL_FRAMES;
import static io.stratagraph.front.server.access.UnauthenticatedBudget.MIN_EVICTION_AGE_NANOS;
import static io.stratagraph.front.server.access.UnauthenticatedBudget.RESERVE_COUNT;
import static io.stratagraph.front.server.access.UnauthenticatedBudget.RESERVE_UNITS;
import static io.stratagraph.front.server.access.UnauthenticatedBudget.SHARED_UNITS;
import static io.stratagraph.front.server.access.UnauthenticatedBudget.UNSHARED_UNITS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class UnauthenticatedBudgetTest {
    /** Allows 4 connections. */
    private final UnauthenticatedBudget budget = new UnauthenticatedBudget(1 << 20);

    private EmbeddedChannel openChannel(String address, CompletableFuture<Void> login) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(budget.openAccount(channel, address, login).createMeter());
        return channel;
    }

    private EmbeddedChannel openChannel(CompletableFuture<Void> login, long nowNanos) {
        EmbeddedChannel channel = openChannel("client", login);
        budget.addSlot(channel, login, nowNanos);
        return channel;
    }

    /** Returns the count of frames that pass. */
    private static int sendFrames(EmbeddedChannel channel, Supplier<WebSocketFrame> factory, int frameCount) {
        for (int index = 0; index < frameCount && channel.isOpen(); index++) {
            channel.pipeline().fireChannelRead(factory.get());
        }
        int passedCount = channel.inboundMessages().size();
        channel.releaseInbound();
        return passedCount;
    }

    /** Returns the count of messages that pass before the new connection of {@code address} is closed. */
    private int floodFromAddress(String address) {
        return sendFrames(openChannel(address, new CompletableFuture<>()), BinaryWebSocketFrame::new, SHARED_UNITS);
    }

    @Test
    void leavesOnlyAReserveToAnAddressAfterItsFloodAndToAllAfterTwo() {
        assertThat(floodFromAddress("first")).isEqualTo(MAX_ADDRESS_UNITS + UNSHARED_UNITS);
        assertThat(floodFromAddress("first")).isEqualTo(RESERVE_UNITS);
        assertThat(floodFromAddress("second")).isEqualTo(MAX_ADDRESS_UNITS + UNSHARED_UNITS);
        assertThat(floodFromAddress("third")).isEqualTo(RESERVE_UNITS);
    }

    @Test
    void closesTheOldestHolderOfAReserveThatHasNoLogin() {
        floodFromAddress("proxy");
        CompletableFuture<Void> firstLogin = new CompletableFuture<>();
        List<EmbeddedChannel> channels = new ArrayList<>();
        for (int index = 0; index < RESERVE_COUNT + 2; index++) {
            channels.add(openChannel("proxy", index == 0 ? firstLogin : new CompletableFuture<>()));
            assertThat(sendFrames(channels.getLast(), BinaryWebSocketFrame::new, RESERVE_UNITS))
                    .isEqualTo(RESERVE_UNITS);
            firstLogin.complete(null);
        }

        assertThat(channels).filteredOn(channel -> !channel.isOpen()).containsExactly(channels.get(1));
    }

    @Test
    void takesNoSharedUnitForPings() {
        EmbeddedChannel flooder = openChannel("client", new CompletableFuture<>());
        assertThat(sendFrames(flooder, PingWebSocketFrame::new, SHARED_UNITS)).isEqualTo(MAX_CONTROL_FRAMES);
        assertThat(flooder.isOpen()).isFalse();

        assertThat(floodFromAddress("client")).isEqualTo(MAX_ADDRESS_UNITS + UNSHARED_UNITS);
    }

    @Test
    void releasesTheUnitsAtTheLoginAndChargesNothingAfterIt() {
        CompletableFuture<Void> login = new CompletableFuture<>();
        EmbeddedChannel client = openChannel("client", login);
        sendFrames(client, BinaryWebSocketFrame::new, MAX_ADDRESS_UNITS);
        login.complete(null);

        assertThat(sendFrames(client, PingWebSocketFrame::new, 2 * SHARED_UNITS))
                .isEqualTo(2 * SHARED_UNITS);
        assertThat(floodFromAddress("client")).isEqualTo(MAX_ADDRESS_UNITS + UNSHARED_UNITS);
    }

    @Test
    void freesNoSlotByClosingARefusedConnection() {
        EmbeddedChannel refused = openChannel("client", new CompletableFuture<>());

        assertThat(budget.tryEvictConnection(2 * MIN_EVICTION_AGE_NANOS)).isFalse();
        assertThat(refused.isOpen()).isTrue();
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
