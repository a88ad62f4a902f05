package io.stratagraph.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.net.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Creates self-signed certificates with the JDK's {@code keytool}. */
final class TestCertificates {
    private static final String PASSWORD = "test-password";

    private TestCertificates() {}

    /** Returns files for a certificate that is valid for {@code ipAddress} and trusts only itself. */
    static TlsFiles create(Path directory, String name, String ipAddress) throws Exception {
        Path storePath = directory.resolve(name + ".p12");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", name, "-dname", "CN=" + name));
        command.addAll(
                List.of("-ext", "san=ip:" + ipAddress, "-keystore", storePath.toString(), "-storepass", PASSWORD));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(storePath.toFile(), PASSWORD.toCharArray());
        Path certificate = writePem(
                directory.resolve(name + ".crt"),
                "CERTIFICATE",
                store.getCertificate(name).getEncoded());
        Path key = writePem(
                directory.resolve(name + ".key"),
                "PRIVATE KEY",
                store.getKey(name, PASSWORD.toCharArray()).getEncoded());
        return new TlsFiles(certificate, key, certificate);
    }

    private static Path writePem(Path path, String type, byte[] content) throws IOException {
        String body = Base64.getMimeEncoder().encodeToString(content);
        return Files.writeString(path, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(type, body, type));
    }
}
