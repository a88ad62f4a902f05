package io.stratagraph.raft.core;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.Codecs;
import io.stratagraph.raft.GroupConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * One log entry. Raft's own entries have an empty command.
 *
 * @param configuration the configuration that takes effect when the entry is appended, or null
 */
public record LogEntry(long term, @Nullable GroupConfiguration configuration, byte[] command) {
    private static final byte[] NO_COMMAND = {};
    private static final int OVERHEAD_BYTES = 64;
    private static final Codec<GroupConfiguration> CONFIGURATION_CODEC = Codecs.forType(GroupConfiguration.class);

    public static final Codec<LogEntry> CODEC = Codec.of(
            (writer, entry) -> {
                writer.writeVarLong(entry.term);
                writer.writeBoolean(entry.configuration != null);
                if (entry.configuration != null) {
                    CONFIGURATION_CODEC.encode(writer, entry.configuration);
                }
                writer.writeBytes(entry.command);
            },
            reader -> new LogEntry(
                    reader.readVarLong(),
                    reader.readBoolean() ? CONFIGURATION_CODEC.decode(reader) : null,
                    reader.readBytes()));

    static LogEntry createInternal(long term, @Nullable GroupConfiguration configuration) {
        return new LogEntry(term, configuration, NO_COMMAND);
    }

    /** Returns the approximate memory use, which all byte limits count. */
    public int getByteCount() {
        return command.length + OVERHEAD_BYTES;
    }
}
