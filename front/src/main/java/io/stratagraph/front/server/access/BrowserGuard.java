package io.stratagraph.front.server.access;

import io.netty.util.NetUtil;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages in an operator's browser away from the server.
 *
 * <p>A browser sends {@code Origin} with every POST and WebSocket handshake. Some drivers send one too, equal to
 * {@code Host}; the server has no pages of its own, so that value is safe. DNS rebinding makes a foreign page's origin
 * equal to {@code Host}, so without authentication {@code Host} must also be an IP address or a known name.
 *
 * <p>The WebSocket handshake of a stock driver is exempt, because a proxy may have rewritten its {@code Host}. A page cannot
 * set the {@code User-Agent} of a handshake, although some browsers let it set that of other requests.
 *
 * @param allowedOrigins further accepted {@code Origin} values, such as {@code https://explorer.example.com}
 * @param allowedHosts further accepted host names, without ports
 */
public record BrowserGuard(List<String> allowedOrigins, List<String> allowedHosts, boolean authenticates) {

    /** Returns why a request with these headers is refused, or null if it is accepted. */
    public @Nullable String findViolation(@Nullable String host, @Nullable String origin) {
        if (host != null && !authenticates && !isAllowedHost(removePort(host))) {
            return "Host " + host + " is not accepted; add it with --allow-host";
        }
        if (origin != null && !allowedOrigins.contains(origin) && !isSameAuthority(origin, host)) {
            return "Origin " + origin + " is not accepted; add it with --allow-origin";
        }
        return null;
    }

    private boolean isAllowedHost(String name) {
        return name.equals("localhost")
                || NetUtil.isValidIpV4Address(name)
                || NetUtil.isValidIpV6Address(name)
                || allowedHosts.stream().anyMatch(name::equalsIgnoreCase);
    }

    private static boolean isSameAuthority(String origin, @Nullable String host) {
        return origin.equalsIgnoreCase("http://" + host) || origin.equalsIgnoreCase("https://" + host);
    }

    private static String removePort(String host) {
        int colon = host.lastIndexOf(':');
        return (colon > host.lastIndexOf(']') ? host.substring(0, colon) : host).toLowerCase(Locale.ROOT);
    }
}
