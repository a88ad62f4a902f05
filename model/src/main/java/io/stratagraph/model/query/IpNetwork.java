package io.stratagraph.model.query;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.model.schema.IpAddresses;
import java.util.Arrays;
import java.util.function.Predicate;

/** The operand of a {@code cidr} search. A value matches if it is an address of the network. Immutable. */
public final class IpNetwork implements Predicate<String> {
    private static final int IPV4_MAPPED_PREFIX_BITS = 96;

    private final byte[] lowestAddress;
    private final byte[] highestAddress;

    private IpNetwork(byte[] lowestAddress, byte[] highestAddress) {
        this.lowestAddress = lowestAddress;
        this.highestAddress = highestAddress;
    }

    /** Parses {@code ADDRESS/BITS}, whose host bits are ignored, or a single address. */
    static IpNetwork parseCidr(String cidr) {
        int separator = cidr.indexOf('/');
        String addressText = separator < 0 ? cidr : cidr.substring(0, separator);
        byte[] lowest = IpAddresses.parse(addressText);
        if (lowest == null || (separator >= 0 && !cidr.substring(separator + 1).matches("[0-9]{1,3}"))) {
            throw StratagraphException.invalidRequest(
                    "search parameter 'cidr' must be an IPv4 or IPv6 network such as 192.0.2.0/25 or 2001:db8::/32");
        }
        int addressBits = lowest.length * Byte.SIZE;
        int skippedBits = addressBits == Integer.SIZE && addressText.contains(":") ? IPV4_MAPPED_PREFIX_BITS : 0;
        int prefixBits = separator < 0 ? addressBits : Integer.parseInt(cidr.substring(separator + 1)) - skippedBits;
        if (prefixBits < 0 || prefixBits > addressBits) {
            throw StratagraphException.invalidRequest("search parameter 'cidr' has prefixLength=%d outside %d..%d"
                    .formatted(prefixBits + skippedBits, skippedBits, addressBits + skippedBits));
        }
        byte[] highest = lowest.clone();
        for (int bit = prefixBits; bit < addressBits; bit++) {
            int mask = 0x80 >> (bit % Byte.SIZE);
            lowest[bit / Byte.SIZE] &= (byte) ~mask;
            highest[bit / Byte.SIZE] |= (byte) mask;
        }
        return new IpNetwork(lowest, highest);
    }

    /** Returns the inclusive start of the network's index keys. */
    public byte[] encodeStartKey() {
        return IndexKeys.encodeAddress(lowestAddress);
    }

    /** Returns the exclusive end of the network's index keys. */
    public byte[] encodeEndKey() {
        return KeyPrefixes.getPrefixEnd(IndexKeys.encodeAddress(highestAddress));
    }

    @Override
    public boolean test(String value) {
        byte[] address = IpAddresses.parse(value);
        return address != null
                && address.length == lowestAddress.length
                && Arrays.compareUnsigned(address, lowestAddress) >= 0
                && Arrays.compareUnsigned(address, highestAddress) <= 0;
    }
}
