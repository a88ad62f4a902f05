package io.stratagraph.client.backup;

import io.stratagraph.client.snapshot.Checksums;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The content of a backup's checksum file. {@code digest} is the checksum of that file. */
record ChecksumList(String digest, Map<String, String> checksumsByName) {
    private static final Pattern LINE = Pattern.compile("([0-9a-f]{64}) {2}(.+)");

    /** Returns null if a line is malformed or cut. */
    static @Nullable ChecksumList tryParse(byte[] file) {
        String text = new String(file, StandardCharsets.ISO_8859_1);
        Map<String, String> checksumsByName = new HashMap<>();
        for (String line : text.lines().toList()) {
            Matcher fields = LINE.matcher(line);
            if (!fields.matches()) {
                return null;
            }
            checksumsByName.put(fields.group(2), fields.group(1));
        }
        return text.endsWith("\n") ? new ChecksumList(Checksums.computeChecksum(file), checksumsByName) : null;
    }
}
