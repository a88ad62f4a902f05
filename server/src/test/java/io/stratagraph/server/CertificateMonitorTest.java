package io.stratagraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateMonitorTest {
    @TempDir
    Path directory;

    @Test
    void warnsFromThirtyDaysBeforeTheFirstExpiry() throws Exception {
        Path authority = createCertificate("authority", 50, "serverAuth");
        CertificateMonitor monitor =
                new CertificateMonitor(createCertificate("node", 100, "serverAuth,clientAuth"), authority);

        assertThat(monitor.findWarning(Instant.now())).isEmpty();
        assertThat(monitor.findWarning(Instant.now().plus(Duration.ofDays(21))).orElseThrow())
                .contains(authority + " expires at");
        assertThat(monitor.findWarning(Instant.now().plus(Duration.ofDays(51))).orElseThrow())
                .contains(authority + " expired at");
    }

    @Test
    void requiresClientAuthOnlyForTlsBetweenNodes() throws Exception {
        Path certificate = createCertificate("node", 10, "serverAuth");

        assertThat(new CertificateMonitor(certificate, null).findWarning(Instant.now()))
                .isPresent();
        assertThatThrownBy(() -> new CertificateMonitor(certificate, certificate))
                .hasMessageContaining("lacks clientAuth");
    }

    /** The file has keytool's description of the entry before the certificate. */
    private Path createCertificate(String name, int validityDays, String purposes) throws Exception {
        runKeytool(
                name,
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=cluster",
                "-validity",
                String.valueOf(validityDays),
                "-ext",
                "eku=" + purposes);
        return runKeytool(name, "-list", "-rfc");
    }

    private Path runKeytool(String name, String... arguments) throws Exception {
        Path output = directory.resolve(name + ".pem");
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addFirst(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of("-keystore", directory.resolve(name).toString(), "-storepass", "password"));
        assertThat(new ProcessBuilder(command)
                        .redirectOutput(output.toFile())
                        .start()
                        .waitFor())
                .isZero();
        return output;
    }
}
