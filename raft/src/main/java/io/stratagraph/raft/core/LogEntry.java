package io.stratagraph.raft.core;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.raft.GroupConfiguration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One log entry. Raft's own entries have an empty command.
 *
 * @param configuration the configuration that takes effect when the entry is appended, or null
 * @param activation the incarnations that the entry activates, or null
 */
public record LogEntry(
        long term,
        @Nullable GroupConfiguration configuration,
        @Nullable Activation activation,
        byte[] command) {
    private static final byte[] NO_COMMAND = {};
    private static final int OVERHEAD_BYTES = 64;
    private static final int HAS_CONFIGURATION = 1;
    private static final int HAS_ACTIVATION = 2;
    private static final Codec<GroupConfiguration> CONFIGURATION_CODEC = Codecs.forType(GroupConfiguration.class);
    private static final Codec<Activation> ACTIVATION_CODEC = Codecs.forType(Activation.class);

    public static final Codec<LogEntry> CODEC = Codec.of(
            (writer, entry) -> {
                writer.writeVarLong(entry.term);
                writer.writeByte((entry.configuration == null ? 0 : HAS_CONFIGURATION)
                        | (entry.activation == null ? 0 : HAS_ACTIVATION));
                if (entry.configuration != null) {
                    CONFIGURATION_CODEC.encode(writer, entry.configuration);
                }
                if (entry.activation != null) {
                    ACTIVATION_CODEC.encode(writer, entry.activation);
                }
                writer.writeBytes(entry.command);
            },
            reader -> {
                long term = reader.readVarLong();
                int flags = reader.readByte();
                return new LogEntry(
                        term,
                        (flags & HAS_CONFIGURATION) == 0 ? null : CONFIGURATION_CODEC.decode(reader),
                        (flags & HAS_ACTIVATION) == 0 ? null : ACTIVATION_CODEC.decode(reader),
                        reader.readBytes());
            });

    /**
     * The content of a rejoin entry, or of the first entry after a unanimous election. From this entry on, the other
     * incarnations of the listed nodes count for nothing, even if their processes still run.
     *
     * @param incarnations by node name
     * @param lacksActiveMajority whether the entry follows an election without a majority of active voters
     */
    public record Activation(Map<String, Long> incarnations, boolean lacksActiveMajority) {}

    public static LogEntry createCommand(long term, byte[] command) {
        return new LogEntry(term, null, null, command);
    }

    static LogEntry createInternal(
            long term, @Nullable GroupConfiguration configuration, @Nullable Activation activation) {
        return new LogEntry(term, configuration, activation, NO_COMMAND);
    }

    /** Returns the approximate memory use, which all byte limits count. */
    public int getByteCount() {
        return command.length + OVERHEAD_BYTES;
    }
}
