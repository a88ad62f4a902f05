package io.stratagraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.PasswordHash;
import io.stratagraph.front.server.access.UserFile;
import io.stratagraph.front.server.access.UserFile.User;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UserCommandTest {
    @TempDir
    private Path directory;

    @Test
    void removesAndListsUsersAndKeepsThePermissions() throws IOException {
        Path file = directory.resolve("users");
        PasswordHash hash = PasswordHash.create("password-1");
        UserFile.write(file, List.of(new User("ann", Role.READ, hash), new User("bob", Role.ADMIN, hash)));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));

        assertThat(runCommand(0, "user", "remove", "ann", "--users=" + file)).isEqualTo("Removed ann");
        assertThat(runCommand(0, "user", "list", "--json", "--users=" + file))
                .isEqualTo("{\"users\":[{\"name\":\"bob\",\"role\":\"admin\"}]}");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r-----");
    }

    @Test
    void keepsARemovalThatRanWhileAnotherCommandReadAPassword() throws IOException {
        Path file = directory.resolve("users");
        UserFile.write(file, List.of(new User("ann", Role.ADMIN, PasswordHash.create("password-1"))));
        InputStream originalInput = System.in;
        System.setIn(new ByteArrayInputStream("password-2\n".getBytes(StandardCharsets.UTF_8)) {
            @Override
            public synchronized int read(byte[] bytes, int offset, int length) {
                runCommand(0, "user", "remove", "ann", "--users=" + file);
                return super.read(bytes, offset, length);
            }
        });
        try {
            runCommand(0, "user", "add", "bob", "--role=read", "--users=" + file);
        } finally {
            System.setIn(originalInput);
        }

        assertThat(UserFile.read(file)).containsOnlyKeys("bob");
    }

    @Test
    void refusesAPasswordThatIsNotUtf8() {
        InputStream originalInput = System.in;
        System.setIn(new ByteArrayInputStream("pässword-1\n".getBytes(StandardCharsets.ISO_8859_1)));
        try {
            assertThat(runCommand(1, "user", "add", "bob", "--role=read", "--users=" + directory.resolve("users")))
                    .contains("valid UTF-8");
        } finally {
            System.setIn(originalInput);
        }
    }

    @Test
    void namesAMissingFile() {
        Path file = directory.resolve("absent");
        assertThat(runCommand(1, "user", "list", "--users=" + file)).isEqualTo(file + ": no such file or directory");
    }

    private static String runCommand(int expectedStatus, String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        assertThat(Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments))
                .isEqualTo(expectedStatus);
        return output.toString().strip();
    }
}
