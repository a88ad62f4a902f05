package io.stratagraph.front.server.access;

import io.stratagraph.front.operation.Role;
import java.util.function.BooleanSupplier;

/**
 * The result of a successful authentication.
 *
 * @param validity false once the user is removed or has another role or password; cheap enough for every request
 */
public record Login(String userName, Role role, BooleanSupplier validity) {
    /** The login of every client of a server without a user file. */
    public static final Login UNRESTRICTED = new Login("", Role.ADMIN, () -> true);

    public boolean isValid() {
        return validity.getAsBoolean();
    }
}
