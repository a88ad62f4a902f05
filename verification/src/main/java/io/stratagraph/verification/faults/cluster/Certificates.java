package io.stratagraph.verification.faults.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Creates self-signed certificates for loopback with {@code openssl}. */
public final class Certificates {
    private static final String REQUEST_COMMAND =
            "openssl req -x509 -newkey rsa:2048 -nodes -days 365 -subj /CN=localhost";

    private Certificates() {}

    /** Writes NAME.crt, which it returns, and NAME.key; {@code subjectAltName} is as for OpenSSL, such as {@code DNS:localhost}. */
    public static Path createCertificate(Path directory, String name, String subjectAltName)
            throws IOException, InterruptedException {
        Path certificate = Files.createDirectories(directory).resolve(name + ".crt");
        List<String> command = new ArrayList<>(List.of(REQUEST_COMMAND.split(" ")));
        command.addAll(List.of("-addext", "subjectAltName=" + subjectAltName, "-out", certificate.toString()));
        command.addAll(List.of("-keyout", directory.resolve(name + ".key").toString()));
        Commands.runTool(command.toArray(String[]::new));
        return certificate;
    }
}
