package io.stratagraph.front.server.http;

import io.stratagraph.protocol.admin.AdminProtocol;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;

/** Issues and checks the leases of {@link AdminProtocol#LEASES_HEADER}. A lease names this process and a reading of its monotonic clock. */
final class CommandLeases {
    private static final String PROCESS_ID =
            HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());

    private CommandLeases() {}

    static String issueLease(long nowNanos) {
        return PROCESS_ID + HexFormat.of().toHexDigits(nowNanos);
    }

    static boolean containsValidLease(String leases, long nowNanos) {
        return Arrays.stream(leases.split(",", -1))
                .map(String::strip)
                .filter(lease -> lease.matches(PROCESS_ID + "\\p{XDigit}{16}"))
                .mapToLong(lease -> HexFormat.fromHexDigitsToLong(lease.substring(PROCESS_ID.length())))
                .anyMatch(issueNanos -> nowNanos - issueNanos < AdminProtocol.LEASE_DURATION.toNanos());
    }
}
