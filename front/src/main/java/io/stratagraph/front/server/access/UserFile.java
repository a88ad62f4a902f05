package io.stratagraph.front.server.access;

import io.stratagraph.front.operation.Role;
import io.stratagraph.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The users of a front server: a version line, then one {@code NAME:ROLE:HASH} line per user. */
public final class UserFile {
    private static final String VERSION_LINE = "# stratagraph users, format 1";
    private static final Pattern USER_NAME = Pattern.compile("[A-Za-z0-9_.@-]{1,128}");

    /** One line of the file. */
    public record User(String name, Role role, PasswordHash passwordHash) {
        public User {
            if (!USER_NAME.matcher(name).matches()) {
                throw new IllegalArgumentException("a user name must match " + USER_NAME);
            }
        }
    }

    private UserFile() {}

    /** Returns the users by name, in a mutable map. */
    public static Map<String, User> read(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        if (lines.isEmpty() || !lines.getFirst().equals(VERSION_LINE)) {
            throw new IOException("User file " + file + " does not start with '" + VERSION_LINE + "'");
        }
        Map<String, User> users = new LinkedHashMap<>();
        for (int index = 1; index < lines.size(); index++) {
            String line = lines.get(index);
            if (line.isBlank() || line.startsWith("#")) {
                continue;
            }
            try {
                User user = parseLine(line);
                users.put(user.name(), user);
            } catch (IllegalArgumentException e) {
                // The cause can quote the line, which holds a password hash.
                throw new IOException("Line %d of user file %s is not NAME:ROLE:HASH".formatted(index + 1, file));
            }
        }
        return users;
    }

    /** Applies {@code edit} to the users, none if {@code file} is absent, under a lock that excludes other threads and processes. */
    public static synchronized <R> R update(Path file, Function<Map<String, User>, R> edit) throws IOException {
        Path target = Files.exists(file) ? file.toRealPath() : file;
        try (FileChannel lockFile =
                FileChannel.open(Path.of(target + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lockFile.lock();
            Map<String, User> users = Files.exists(target) ? read(target) : new LinkedHashMap<>();
            R result = edit.apply(users);
            write(target, users.values());
            return result;
        }
    }

    private static User parseLine(String line) {
        String[] fields = line.split(":", -1);
        if (fields.length != 3) {
            throw new IllegalArgumentException("fieldCount=" + fields.length);
        }
        return new User(fields[0], Role.valueOf(fields[1].toUpperCase(Locale.ROOT)), PasswordHash.parse(fields[2]));
    }

    /** Replaces {@code file} atomically. It keeps its owner and permissions; only its owner can read a new one. */
    public static void write(Path file, Iterable<User> users) throws IOException {
        List<String> lines = new ArrayList<>(List.of(VERSION_LINE));
        for (User user : users) {
            String role = user.role().name().toLowerCase(Locale.ROOT);
            lines.add(user.name() + ":" + role + ":" + user.passwordHash().format());
        }
        DurableFiles.replaceFile(
                file,
                (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
}
