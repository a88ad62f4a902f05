package io.stratagraph.runtime;

/** Host and port of a node's RPC listener. The text form is {@code host:port}, with an IPv6 host in brackets. */
public record NodeAddress(String host, int port) implements Comparable<NodeAddress> {
    private static final int MAX_PORT = 65_535;

    public NodeAddress {
        if (host.isEmpty() || port < 0 || port > MAX_PORT) {
            throw new IllegalArgumentException(
                    "Invalid address: host='%s' must not be empty and port=%d must be in 0..%d"
                            .formatted(host, port, MAX_PORT));
        }
    }

    /** Parses {@code host:port}; throws {@link IllegalArgumentException} for any other form. */
    public static NodeAddress parse(String text) {
        int separator = text.lastIndexOf(':');
        String port = text.substring(separator + 1);
        if (separator <= 0 || !port.matches("[0-9]{1,5}")) {
            throw new IllegalArgumentException("Invalid address '%s': expected HOST:PORT".formatted(text));
        }
        String host = text.substring(0, separator);
        boolean bracketed = host.startsWith("[") && host.endsWith("]");
        return new NodeAddress(bracketed ? host.substring(1, host.length() - 1) : host, Integer.parseInt(port));
    }

    @Override
    public int compareTo(NodeAddress other) {
        int order = host.compareTo(other.host);
        return order != 0 ? order : Integer.compare(port, other.port);
    }

    @Override
    public String toString() {
        return (host.indexOf(':') >= 0 ? "[" + host + "]" : host) + ":" + port;
    }
}
