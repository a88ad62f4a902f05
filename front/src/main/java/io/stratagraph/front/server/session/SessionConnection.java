package io.stratagraph.front.server.session;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;

/** A client's connection, as a {@link Session} on any lane sees it. Thread-safe. */
public interface SessionConnection {
    /** Returns a positive random number. */
    int getId();

    /** Runs {@code listener} on {@code loop} when the connection closes. A draining connection stays open until the result is cancelled. */
    Cancellable addCloseListener(EventLoop loop, Runnable listener);
}
