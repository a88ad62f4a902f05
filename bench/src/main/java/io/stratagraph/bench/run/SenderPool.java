package io.stratagraph.bench.run;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.stratagraph.bench.client.LeanSender;
import io.stratagraph.bench.client.Sender;
import io.stratagraph.bench.client.StockSender;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The sending threads of one run, each with connected senders to every endpoint. */
final class SenderPool implements AutoCloseable {
    /** One thread and the sender that it uses. */
    record Lane(EventLoop loop, Sender sender) {}

    private final EventLoopGroup group;
    private final List<Lane> lanes = new ArrayList<>();

    SenderPool(RunSettings settings, int threadCount, StockSender stockSender) {
        this.group = LeanSender.createEventLoops(threadCount);
        if (settings.driver() == RunSettings.Driver.STOCK) {
            stockSender.openConnections();
        }
        for (int index = 0; index < threadCount; index++) {
            EventLoop loop = group.next();
            if (settings.driver() == RunSettings.Driver.STOCK) {
                lanes.add(new Lane(loop, stockSender));
            } else {
                LeanSender sender = new LeanSender(
                        loop, settings.servers(), Math.ceilDiv(settings.connectionsPerEndpoint(), threadCount));
                sender.getConnectedFuture().join();
                lanes.add(new Lane(loop, sender));
            }
        }
    }

    List<Lane> getLanes() {
        return lanes;
    }

    @Override
    public void close() {
        for (Lane lane : lanes) {
            if (lane.sender() instanceof LeanSender sender) {
                lane.loop().submit(sender::close).awaitUninterruptibly();
            }
        }
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
