package io.stratagraph.model;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;

/** A failure whose message is complete for the operator; the command prints it without a stack trace and exits with 1. */
public final class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns the message for the operator, or nothing if {@code error} is a bug that needs its stack trace. */
    public static Optional<String> describeFailure(Throwable error) {
        return switch (error) {
            case CommandException _, StratagraphException _ -> Optional.ofNullable(error.getMessage());
            case UncheckedIOException _ ->
                Optional.ofNullable(error.getCause()).flatMap(CommandException::describeFailure);
            case NoSuchFileException missing -> Optional.of(missing.getFile() + ": no such file or directory");
            case AccessDeniedException denied -> Optional.of(denied.getFile() + ": permission denied");
            case IOException _ -> Optional.of(error.toString());
            default -> Optional.empty();
        };
    }
}
