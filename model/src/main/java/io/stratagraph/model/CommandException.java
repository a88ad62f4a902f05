package io.stratagraph.model;

/** A failure whose message is complete for the operator; the command prints it without a stack trace and exits with 1. */
public final class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
