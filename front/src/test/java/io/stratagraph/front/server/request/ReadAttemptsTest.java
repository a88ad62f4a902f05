package io.stratagraph.front.server.request;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.transaction.read.StorageRefusedException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadAttemptsTest {
    @ParameterizedTest
    @CsvSource({
        "true, 61, INVALID_REQUEST: .*stratagraph export.*",
        "true, 1, RETRYABLE: .*",
        "false, 61, RETRYABLE: .*"
    })
    void namesExportOnlyIfTheReadOutlivedItsSnapshot(boolean hasExpired, int ageSeconds, String expectedMessage) {
        ReadAttempts attempts = new ReadAttempts();
        attempts.startAttempt(0, false);
        attempts.setFailure(new CompletionException(new StorageRefusedException(
                hasExpired ? StorageMethods.EXPIRED_SNAPSHOT_CAUSE : "cannot renew its lease")));
        assertThatThrownBy(() -> attempts.startAttempt(TimeUnit.SECONDS.toNanos(ageSeconds), true))
                .hasMessageMatching(expectedMessage);
    }
}
