package io.stratagraph.front.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class CredentialsTest {
    private static String encodeBase64(String text, Charset charset) {
        return Base64.getEncoder().encodeToString(text.getBytes(charset));
    }

    @Test
    void refusesAPasswordThatWouldEqualAnother() {
        assertThat(Credentials.fromBasicHeader("Basic " + encodeBase64("ann:pässword", StandardCharsets.ISO_8859_1)))
                .isNull();
        assertThat(Credentials.fromSaslPlain(encodeBase64("\0ann\0pässword", StandardCharsets.ISO_8859_1)))
                .isNull();
        assertThat(Credentials.fromBasicHeader(new Credentials("ann", "password\0").toBasicHeader()))
                .isNull();
    }

    @Test
    void acceptsAnyOtherPasswordInUtf8() {
        Credentials credentials = new Credentials("ann", "pä:ss\uFFFDword");

        assertThat(Credentials.fromBasicHeader(credentials.toBasicHeader())).isEqualTo(credentials);
    }
}
