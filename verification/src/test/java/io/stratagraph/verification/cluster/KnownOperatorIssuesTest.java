package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.Authenticator;
import io.stratagraph.front.server.access.Credentials;
import io.stratagraph.front.server.access.PasswordHash;
import io.stratagraph.front.server.access.UserFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test asserts the right behavior for one of the README's known issues, and fails the build once it passes. */
@Tag("cluster")
@Timeout(300)
class KnownOperatorIssuesTest {
    private static final String ADDRESS = "127.0.0.1";

    @TempDir
    Path directory;

    /** A verification can end just before the login and free an entry of the queue, hence the repetitions. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void acceptsAFirstLoginDuringGuessingAtItsName() throws IOException {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of(new UserFile.User("ann", Role.WRITE, PasswordHash.create("password-1"))));
        for (int round = 0; round < 20; round++) {
            try (Authenticator authenticator = new Authenticator(file)) {
                for (int guess = 0; guess < 100; guess++) {
                    var _ = authenticator.authenticate(new Credentials("ann", "guess-" + guess), ADDRESS);
                }

                assertThat(authenticator.authenticate(new Credentials("ann", "password-1"), ADDRESS))
                        .succeedsWithin(Duration.ofMinutes(1));
            }
        }
    }
}
