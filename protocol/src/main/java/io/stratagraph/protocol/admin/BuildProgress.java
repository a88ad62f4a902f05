package io.stratagraph.protocol.admin;

import java.util.List;

/**
 * The result of one step of building the new indexes.
 *
 * @param done whether no index is building any more, and all edges are in their order
 * @param message what the build is doing, for the operator
 * @param failures one error message per index that this step dropped because existing data violates it
 * @param continuation to send with the next step
 */
public record BuildProgress(boolean done, String message, List<String> failures, byte[] continuation) {

    public static BuildProgress of(boolean done, String message) {
        return new BuildProgress(done, message, List.of(), new byte[0]);
    }
}
