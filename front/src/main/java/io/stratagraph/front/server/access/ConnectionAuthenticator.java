package io.stratagraph.front.server.access;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Verifies the credentials of one connection, and closes it if none are accepted in time. Confined to its loop. */
public final class ConnectionAuthenticator {
    public static final long TIMEOUT_SECONDS = 10;

    private final Channel channel;
    private final @Nullable Authenticator authenticator;
    private final CompletableFuture<Void> firstLogin = new CompletableFuture<>();
    private CompletableFuture<?> lastVerification = CompletableFuture.completedFuture(null);
    private @Nullable Future<?> timeout;
    private boolean isTimeoutExtended;

    /** Without {@code authenticator}, any request authenticates the connection. */
    public ConnectionAuthenticator(Channel channel, @Nullable Authenticator authenticator) {
        this.channel = channel;
        this.authenticator = authenticator;
    }

    /** Returns a future that completes on the loop when credentials are first accepted. */
    public CompletableFuture<Void> getFirstLogin() {
        return firstLogin;
    }

    public void startTimeout() {
        scheduleTimeout();
        channel.closeFuture().addListener(_ -> cancelTimeout());
    }

    /** Restarts the timeout on the first call, so that a pooled connection has time to respond to a late challenge. */
    public void extendTimeout() {
        if (!isTimeoutExtended) {
            isTimeoutExtended = true;
            cancelTimeout();
            scheduleTimeout();
        }
    }

    /** Completes on the loop with the login of {@code credentials}, or empty if they are refused. */
    public CompletableFuture<Optional<Login>> authenticate(@Nullable Credentials credentials) {
        CompletableFuture<Optional<Login>> verdict = authenticator == null
                ? CompletableFuture.completedFuture(Optional.of(Login.UNRESTRICTED))
                : authenticator.authenticate(credentials, getClientAddress());
        CompletableFuture<Optional<Login>> recorded = verdict.isDone()
                ? verdict.whenComplete(this::recordVerdict)
                : verdict.whenCompleteAsync(this::recordVerdict, this::runUnlessLoopHasStopped);
        lastVerification = recorded;
        return recorded;
    }

    /** A verification can outlast its server. Its connection is closed then, so no request needs the verdict. */
    private void runUnlessLoopHasStopped(Runnable task) {
        try {
            channel.eventLoop().execute(task);
        } catch (RejectedExecutionException e) {
            if (!channel.eventLoop().isShuttingDown()) {
                throw e;
            }
        }
    }

    public String getClientAddress() {
        return channel.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "";
    }

    private void recordVerdict(Optional<Login> login, @Nullable Throwable failure) {
        if (failure == null && login.isPresent()) {
            firstLogin.complete(null);
        }
    }

    private void scheduleTimeout() {
        timeout = channel.eventLoop().schedule(this::closeUnlessAuthenticated, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    private void closeUnlessAuthenticated() {
        lastVerification.whenComplete((_, _) -> {
            if (!firstLogin.isDone()) {
                channel.close();
            }
        });
    }
}
