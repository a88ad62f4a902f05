package io.stratagraph.front.server.access;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccessOptionsTest {
    private static final InetAddress WILDCARD = InetAddress.ofLiteral("0.0.0.0");
    private static final Path FILE = Path.of("file");

    private static AccessOptions createOptions(Path users, Path certificate, boolean trustedNetwork) {
        return new AccessOptions(users, certificate, certificate, trustedNetwork, List.of(), List.of());
    }

    @Test
    void needsUsersAndTlsOrATrustedNetworkBeyondLoopback() {
        createOptions(null, null, false).checkListenAddress(InetAddress.getLoopbackAddress());
        createOptions(FILE, FILE, false).checkListenAddress(WILDCARD);
        createOptions(FILE, null, true).checkListenAddress(WILDCARD);
        assertThatThrownBy(() -> createOptions(null, FILE, true).checkListenAddress(WILDCARD))
                .hasMessageContaining("--users");
        assertThatThrownBy(() -> createOptions(FILE, null, false).checkListenAddress(WILDCARD))
                .hasMessageContaining("without TLS");
    }
}
