package io.stratagraph.verification.gremlin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.tinkerpop.gremlin.driver.exception.ResponseException;
import org.assertj.core.api.AbstractStringAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Assertions on the error responses that the stock driver throws. */
final class DriverErrors {
    private DriverErrors() {}

    /** Asserts that {@code request} fails with {@code expectedStatus}, and goes on with the error's message. */
    static AbstractStringAssert<?> assertRefused(int expectedStatus, ThrowingCallable request) {
        Throwable failure = catchThrowable(request);
        ResponseException response = ExceptionUtils.throwableOfType(failure, ResponseException.class);
        assertThat(response).as("the response in %s", failure).isNotNull();
        assertThat(response.getResponseStatusCode().getValue())
                .as(response.getMessage())
                .isEqualTo(expectedStatus);
        return assertThat(response.getMessage());
    }
}
