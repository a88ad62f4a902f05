package io.stratagraph.storage.partition.state;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods.ConfirmRequest;
import java.util.ArrayList;
import java.util.List;

/** A change of a {@link PartitionState}. A log entry is a format version followed by any number of commands. */
public sealed interface Command
        permits Command.Prepare,
                Command.Resolve,
                Command.Fence,
                Command.ExtendLease,
                Command.RaiseWatermark,
                Command.SetSchema,
                Command.TrimIntents,
                Command.RaiseFeatureVersion,
                Command.AdvanceRecovery,
                Command.NarrowSlots,
                Command.MarkFeed,
                Command.TrimFeed,
                Command.Confirm,
                Command.Split,
                Command.ReportLoss {
    int FORMAT_VERSION = 1;

    /** Creates a prepare record, or commits a transaction with a single participant, unless it has a record. */
    record Prepare(PreparedTransaction transaction) implements Command {
        static final Codec<Prepare> CODEC = Codec.of(
                (writer, prepare) -> PreparedTransaction.CODEC.encode(writer, prepare.transaction),
                reader -> new Prepare(PreparedTransaction.CODEC.decode(reader)));
    }

    /** Commits or aborts a transaction that is still prepared. Has no effect on any other. */
    record Resolve(long transactionId, long commitTimestamp) implements Command {
        static final Codec<Resolve> CODEC = Codec.of(
                (writer, resolve) -> {
                    writer.writeLong(resolve.transactionId);
                    writer.writeLong(resolve.commitTimestamp);
                },
                reader -> new Resolve(reader.readLong(), reader.readLong()));
    }

    /** Creates an abort record, unless the transaction has a record or is below the low watermark. */
    record Fence(TransactionKey key, AbortReason reason) implements Command {}

    /** Promises that no later leader prepares at or below {@code timestamp}. */
    record ExtendLease(long timestamp) implements Command {}

    /** Ends all prepares and fences of attempts below {@code timestamp}. */
    record RaiseWatermark(long timestamp) implements Command {}

    /** Replaces an older schema. */
    record SetSchema(Schema schema) implements Command {}

    /** Discards the intent records through {@code position}. */
    record TrimIntents(long position) implements Command {}

    /** Makes every later command apply by the rules of {@code version}, unless a higher one is active. */
    record RaiseFeatureVersion(FeatureVersion version) implements Command {}

    /** Changes the recovery epoch or the status in it, unless the {@link EpochState} refuses {@code step}. */
    record AdvanceRecovery(RecoveryMethods.Step step) implements Command {}

    /** Makes {@code slots} the range of the partition, if it is narrower than the current one. */
    record NarrowSlots(SlotRange slots) implements Command {}

    /** Records the end of the feed log at the leader's wall time. */
    record MarkFeed(long epochMillis) implements Command {}

    /** Discards the feed log through its last mark at or before {@code position}. */
    record TrimFeed(long position) implements Command {}

    /** Creates the commit record of a witness, or an abort record if it does not serve the epoch, unless the transaction has a record. */
    record Confirm(ConfirmRequest request) implements Command {}

    /** Advances a split of which the partition is the source or a target. */
    record Split(SplitStep step) implements Command {}

    /** Stops serving, because an index replica has seen other records after {@code intentPosition}. From feature version 5. */
    record ReportLoss(long intentPosition) implements Command {}

    /** The encoding of log entries. */
    final class Entries {
        private static final Codec<Command> COMMAND_CODEC = Codecs.forType(Command.class);

        private Entries() {}

        public static byte[] encode(List<Command> commands, int estimatedByteCount) {
            ByteWriter writer = new ByteWriter(estimatedByteCount);
            writer.writeByte(FORMAT_VERSION);
            for (Command command : commands) {
                COMMAND_CODEC.encode(writer, command);
            }
            return writer.toByteArray();
        }

        public static List<Command> decode(byte[] entry) {
            ByteReader reader = new ByteReader(entry);
            reader.readFormatVersion("log entry", FORMAT_VERSION);
            List<Command> commands = new ArrayList<>();
            while (reader.hasRemaining()) {
                commands.add(COMMAND_CODEC.decode(reader));
            }
            return commands;
        }
    }
}
