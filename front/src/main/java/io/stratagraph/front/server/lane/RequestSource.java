package io.stratagraph.front.server.lane;

import io.netty.channel.Channel;

/** The queries outside sessions that one lane runs for one connection, which may belong to another lane. Confined to the running lane. */
final class RequestSource {
    final Channel channel;
    int requestCount;

    RequestSource(Channel channel) {
        this.channel = channel;
    }
}
