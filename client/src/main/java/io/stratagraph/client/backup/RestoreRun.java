package io.stratagraph.client.backup;

import io.stratagraph.client.AdminClient;
import io.stratagraph.client.FrontServers;
import io.stratagraph.client.Retries;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.backup.RestoreBatch;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;

/** One command's right to restore into a cluster. It lasts while the cluster stores {@code marker}, which a later command replaces. */
public record RestoreRun(FrontServers servers, String marker) {
    /** Throws unless the cluster is empty. */
    public static RestoreRun beginRestore(FrontServers servers, String digest) {
        RestoreRun run = new RestoreRun(servers, generateMarker(digest));
        callServer(servers, RestoreBatch.BEGIN_OPERATION, run.marker);
        return run;
    }

    /** Takes over the unfinished restore of {@code storedMarker}. A server of release 0.4.0 cannot fence the earlier command. */
    public static RestoreRun resumeRestore(FrontServers servers, String storedMarker) {
        RestoreRun run = new RestoreRun(servers, generateMarker(storedMarker));
        try {
            callServer(servers, RestoreBatch.RESUME_OPERATION, run.marker);
            return run;
        } catch (CommandException e) {
            if (!AdminClient.isUnknownOperation(e)) {
                throw e;
            }
            return new RestoreRun(servers, storedMarker);
        }
    }

    /** Returns the empty string if no restore is unfinished. */
    public static String fetchMarker(FrontServers servers) {
        return callServer(servers, RestoreBatch.STATUS_OPERATION, "");
    }

    public void endRestore() {
        callServer(servers, RestoreBatch.END_OPERATION, marker);
    }

    private static String generateMarker(String digest) {
        return RestoreBatch.getStateId(digest) + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    }

    private static String callServer(FrontServers servers, String operation, String body) {
        return new String(
                Retries.callWithRetries(() ->
                        servers.callServer(0, server -> server.call(operation, body.getBytes(StandardCharsets.UTF_8)))),
                StandardCharsets.UTF_8);
    }
}
