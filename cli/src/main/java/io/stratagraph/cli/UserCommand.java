package io.stratagraph.cli;

import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.access.PasswordHash;
import io.stratagraph.front.server.access.UserFile;
import io.stratagraph.front.server.access.UserFile.User;
import io.stratagraph.model.CommandException;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Edits a user file. Front servers reload the file when it changes. */
@Command(name = "user", description = "Edit the file of users that 'node run --users' reads.")
final class UserCommand {
    private static final int MIN_PASSWORD_LENGTH = 8;

    private record UserSummary(String name, String role) {
        static UserSummary of(User user) {
            return new UserSummary(user.name(), user.role().name().toLowerCase(Locale.ROOT));
        }
    }

    @Command(
            name = "add",
            description = "Add or replace a user. Read the password from the terminal or standard input.")
    void addUser(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--users", paramLabel = "FILE", required = true) Path file,
            @Option(names = "--role", paramLabel = "ROLE", required = true, description = "read, write or admin")
                    Role role,
            @Mixin OutputOptions output)
            throws IOException {
        User user;
        try {
            user = new User(name, role, PasswordHash.create(readPassword()));
        } catch (IllegalArgumentException e) {
            throw new CommandException("Cannot add user " + name + ": " + e.getMessage(), e);
        }
        String action = UserFile.update(file, users -> users.put(name, user) == null ? "Added " : "Replaced ");
        output.printResult(Map.of("added", name), action + name);
    }

    @Command(name = "remove", description = "Remove a user.")
    void removeUser(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--users", paramLabel = "FILE", required = true) Path file,
            @Mixin OutputOptions output)
            throws IOException {
        UserFile.update(
                file.toRealPath(),
                users -> Optional.ofNullable(users.remove(name))
                        .orElseThrow(() -> new CommandException("User file " + file + " has no user " + name)));
        output.printResult(Map.of("removed", name), "Removed " + name);
    }

    @Command(name = "list", description = "Print each user's name and role.")
    void listUsers(
            @Option(names = "--users", paramLabel = "FILE", required = true) Path file, @Mixin OutputOptions output)
            throws IOException {
        List<UserSummary> users =
                UserFile.read(file).values().stream().map(UserSummary::of).toList();
        output.printResult(
                Map.of("users", users),
                users.stream().map(user -> user.name() + " " + user.role()).collect(Collectors.joining("\n")));
    }

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
    private static String readPassword() throws IOException {
        Console console = System.console();
        String password;
        if (console != null && console.isTerminal()) {
            char[] typed = console.readPassword("Password: ");
            password = typed == null ? null : new String(typed);
        } else {
            password = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        }
        if (password == null || password.length() < MIN_PASSWORD_LENGTH) {
            throw new CommandException("A password needs at least " + MIN_PASSWORD_LENGTH + " characters");
        }
        // Both readers replace each malformed byte sequence with U+FFFD, which makes different passwords equal.
        if (password.indexOf('\uFFFD') >= 0 || password.indexOf(0) >= 0) {
            throw new CommandException("A password must be valid UTF-8, without the characters U+0000 and U+FFFD");
        }
        return password;
    }
}
