package io.stratagraph.front.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.local.LocalChannel;
import io.stratagraph.front.operation.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AuthenticatorTest {
    private static final String ADDRESS = "127.0.0.1";
    private static final Credentials ANN = new Credentials("ann", "password-1");

    @Test
    void forgetsCachedVerdictsWhenTheFileChanges(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of(new UserFile.User("ann", Role.WRITE, PasswordHash.create(ANN.password()))));
        assertThat(Files.readString(file)).doesNotContain(ANN.password());
        try (Authenticator authenticator = new Authenticator(file)) {
            Login login = authenticator.authenticate(ANN, ADDRESS).join().orElseThrow();
            assertThat(login.role()).isEqualTo(Role.WRITE);
            Files.setLastModifiedTime(file, FileTime.fromMillis(1_000));
            authenticator.reloadIfChanged();
            assertThat(login.isValid()).isTrue();
            assertThat(authenticator
                            .authenticate(new Credentials("ann", ""), ADDRESS)
                            .join())
                    .isEmpty();
            UserFile.write(file, List.of());
            Files.setLastModifiedTime(file, FileTime.fromMillis(0));
            authenticator.reloadIfChanged();
            assertThat(authenticator.authenticate(ANN, ADDRESS).join()).isEmpty();
            assertThat(login.isValid()).isFalse();
        }
    }

    @Test
    void hashesPasswordsWithMoreIterationsThanRandomSecrets() {
        PasswordHash hash =
                PasswordHash.parse(PasswordHash.createForRandomSecret("secret").format());

        assertThat(hash.matches("secret")).isTrue();
        assertThat(hash.matches("other")).isFalse();
        assertThat(hash.format()).startsWith("pbkdf2-sha256$20000$");
        assertThat(PasswordHash.create("password").format()).startsWith("pbkdf2-sha256$600000$");
    }

    @Test
    void reportsNoErrorForAVerificationThatOutlastsItsLoop(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of());
        DefaultEventLoop loop = new DefaultEventLoop();
        Channel channel = new LocalChannel();
        loop.register(channel).syncUninterruptibly();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        try (Authenticator authenticator = new Authenticator(file)) {
            CompletableFuture<Optional<Login>> verdict =
                    new ConnectionAuthenticator(channel, authenticator).authenticate(ANN);
            // Verifications end in their order.
            authenticator.authenticate(new Credentials("bob", ""), ADDRESS).join();

            assertThat(verdict).isNotCompletedExceptionally();
        }
    }

    /** A front server that cannot read the edited file would keep accepting a removed user. */
    @Test
    void keepsTheUserFileReadableByTheServerAfterAnEdit(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of());
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        UserFile.write(file, List.of());
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r-----");
    }

    @Test
    void namesAMalformedLineWithoutQuotingIt(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of());
        Files.writeString(file, "ann:write:clear-text\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> UserFile.read(file))
                .hasMessageContaining("Line 2")
                .hasMessageNotContaining("clear-text");
    }

    @Test
    @Timeout(60)
    void reloadsAFileWithAFixedTimeWhileTheHashingThreadIsBusy(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of(new UserFile.User("ann", Role.WRITE, PasswordHash.create(ANN.password()))));
        Path replacement = directory.resolve("replacement");
        UserFile.write(replacement, List.of());
        Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(file));
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        Thread testThread = Thread.currentThread();
        try (Authenticator authenticator = new Authenticator(file)) {
            Login login = authenticator.authenticate(ANN, ADDRESS).join().orElseThrow();
            var _ = authenticator
                    .authenticate(new Credentials("ann", "guess"), ADDRESS)
                    .thenApply(_ -> Thread.currentThread().equals(testThread) || released.join());
            Files.move(replacement, file, StandardCopyOption.ATOMIC_MOVE);
            while (login.isValid()) {
                Thread.sleep(50);
            }
            released.complete(true);

            assertThat(authenticator.authenticate(ANN, ADDRESS).join()).isEmpty();
        } finally {
            released.complete(true);
        }
    }

    @Test
    void acceptsAFirstLoginDuringGuessingAtAnotherName(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of(new UserFile.User("ann", Role.WRITE, PasswordHash.create(ANN.password()))));
        try (Authenticator authenticator = new Authenticator(file)) {
            for (int guess = 0; guess < 1000; guess++) {
                var _ = authenticator.authenticate(new Credentials("admin", "guess-" + guess), ADDRESS);
            }

            assertThat(authenticator.authenticate(ANN, ADDRESS).join()).isPresent();
        }
    }

    @Test
    void verifiesADisplacedPasswordAgain(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of());
        // A hash of one iteration keeps the queued verifications short.
        Files.writeString(
                file,
                IntStream.range(0, 70)
                        .mapToObj(index -> "user" + index + ":read:pbkdf2-sha256$1$AAAA$AAAA\n")
                        .collect(Collectors.joining()),
                StandardOpenOption.APPEND);
        try (Authenticator authenticator = new Authenticator(file)) {
            var _ = authenticator.authenticate(ANN, ADDRESS);
            List<Credentials> guesses = IntStream.range(0, 70)
                    .mapToObj(index -> new Credentials("user" + index, "guess"))
                    .toList();
            for (int index = 0; index < guesses.size(); index++) {
                var _ = authenticator.authenticate(guesses.get(index), "127.0.0." + index / 64);
            }
            authenticator.authenticate(guesses.getLast(), "127.0.0.1").join();

            assertThat(guesses)
                    .allMatch(guess ->
                            authenticator.authenticate(guess, ADDRESS).join().isEmpty());
        }
    }

    @Test
    void acceptsAKnownPasswordAtOnceAfterAReloadAndDuringGuessing(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("users");
        UserFile.User ann = new UserFile.User("ann", Role.WRITE, PasswordHash.create(ANN.password()));
        UserFile.write(file, List.of(ann));
        try (Authenticator authenticator = new Authenticator(file)) {
            Optional<Login> login = authenticator.authenticate(ANN, ADDRESS).join();
            UserFile.write(file, List.of(ann, new UserFile.User("bob", Role.READ, ann.passwordHash())));
            authenticator.reloadIfChanged();
            for (int guess = 0; guess < 100; guess++) {
                var _ = authenticator.authenticate(new Credentials("ann", "guess-" + guess), ADDRESS);
            }

            assertThat(authenticator.authenticate(ANN, ADDRESS)).isCompletedWithValue(login);
        }
    }
}
