package io.stratagraph.front.server.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stratagraph.front.server.access.UserFile.User;
import io.stratagraph.model.StratagraphException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies passwords against a {@link UserFile}, which it reloads when it changes. Thread-safe.
 *
 * <p>Hashing runs on one thread behind a bounded queue, so password guessing takes at most one core. A verdict is
 * cached under a salted digest of the credentials, because HTTP clients send them with every request.
 */
public final class Authenticator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);
    private static final int MAX_CACHED_VERDICTS = 10_000;
    private static final long RELOAD_PERIOD_SECONDS = 2;

    /** One version of the file and the verdicts reached under it. */
    private record Users(Map<String, User> byName, Cache<String, CompletableFuture<Optional<Login>>> verdicts) {
        Users(Map<String, User> byName) {
            this(byName, Caffeine.newBuilder().maximumSize(MAX_CACHED_VERDICTS).build());
        }
    }

    private final Path file;
    private final byte[] cacheSalt = new byte[32];
    private final VerificationQueue queue = new VerificationQueue();

    /** Has its own thread, so that a reload never waits behind queued passwords. */
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("user-file").daemon().factory());

    /** By cache key. These outlive a reload and any number of wrong passwords, so their clients never wait for the hashing thread. */
    private final Map<String, Login> acceptedLogins = new ConcurrentHashMap<>();

    private volatile Users users;

    public Authenticator(Path file) throws IOException {
        this.file = file;
        this.users = new Users(UserFile.read(file));
        new SecureRandom().nextBytes(cacheSalt);
        reloader.scheduleWithFixedDelay(
                this::reloadIfChanged, RELOAD_PERIOD_SECONDS, RELOAD_PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    /** Completes, on any thread, with the user's login, or empty if {@code credentials} are absent or wrong. */
    public CompletableFuture<Optional<Login>> authenticate(@Nullable Credentials credentials, String clientAddress) {
        if (credentials == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        String cacheKey = computeCacheKey(credentials);
        Login accepted = acceptedLogins.get(cacheKey);
        if (accepted != null && accepted.isValid()) {
            return CompletableFuture.completedFuture(Optional.of(accepted));
        }
        Users current = users;
        try {
            // A displaced verification has no verdict.
            return current.verdicts()
                    .asMap()
                    .compute(
                            cacheKey,
                            (_, known) -> known != null && !known.isCompletedExceptionally()
                                    ? known
                                    : queue.submit(
                                            clientAddress,
                                            credentials.userName(),
                                            () -> verifyPassword(current, credentials, cacheKey)));
        } catch (StratagraphException overload) {
            return CompletableFuture.failedFuture(overload);
        }
    }

    private Optional<Login> verifyPassword(Users current, Credentials credentials, String cacheKey) {
        User user = current.byName().get(credentials.userName());
        PasswordHash hash = user == null ? PasswordHash.UNMATCHABLE : user.passwordHash();
        if (!hash.matches(credentials.password()) || user == null) {
            return Optional.empty();
        }
        Login login = new Login(user.name(), user.role(), () -> isCurrent(user));
        acceptedLogins.put(cacheKey, login);
        return Optional.of(login);
    }

    private boolean isCurrent(User user) {
        return user.equals(users.byName().get(user.name()));
    }

    private String computeCacheKey(Credentials credentials) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(cacheSalt);
            byte[] passwordDigest = digest.digest(credentials.password().getBytes(StandardCharsets.UTF_8));
            return HexFormat.of().formatHex(passwordDigest) + credentials.userName();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JDK lacks SHA-256", e);
        }
    }

    void reloadIfChanged() {
        try {
            Map<String, User> byName = UserFile.read(file);
            if (!byName.equals(users.byName())) {
                users = new Users(byName);
                acceptedLogins.values().removeIf(login -> !login.isValid());
                LOG.info("Reloaded {} users from {}", users.byName().size(), file);
            }
        } catch (IOException e) {
            LOG.warn("Keeping the previous users: {}", e.toString());
        }
    }

    @Override
    public void close() {
        queue.close();
        reloader.shutdownNow();
    }
}
