package io.stratagraph.model.schema;

import java.net.InetAddress;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses IP address literals. Never resolves a name. */
public final class IpAddresses {
    /** Four decimal octets without leading zeros, or IPv6 without brackets or a zone. */
    private static final Pattern LITERAL =
            Pattern.compile("(0|[1-9][0-9]{0,2})(\\.(0|[1-9][0-9]{0,2})){3}|[0-9A-Fa-f]{0,4}:[0-9A-Fa-f:.]{1,44}");

    private IpAddresses() {}

    /** Returns the 4 or 16 bytes of {@code text}, or null if it is no address. An IPv4-mapped address is IPv4. */
    public static byte @Nullable [] parse(String text) {
        if (!LITERAL.matcher(text).matches()) {
            return null;
        }
        try {
            return InetAddress.ofLiteral(text).getAddress();
        } catch (IllegalArgumentException e) {
            return null;
        }
    }
}
