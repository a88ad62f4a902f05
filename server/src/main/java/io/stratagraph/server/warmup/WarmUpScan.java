package io.stratagraph.server.warmup;

import io.stratagraph.front.FrontServer;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.PageRequest;
import io.stratagraph.protocol.backup.BackupMethods.Selection;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import java.util.List;

/**
 * The calls of an export or a backup. They take other branches through code that requests share, so the first job would
 * otherwise make the JVM discard that code's compilations under load.
 */
final class WarmUpScan {

    private static final List<Selection> SELECTIONS = List.of(
            new BackupMethods.Vertices(List.of(), null),
            new BackupMethods.Edges(List.of()),
            new BackupMethods.EdgeEndpoints(List.of()));

    private WarmUpScan() {}

    static void readFirstPages(FrontServer server) {
        byte[] session = server.runOperation(BackupMethods.BEGIN_OPERATION, new byte[0]);
        try {
            PinnedSnapshot snapshot =
                    BackupMethods.Session.CODEC.fromBytes(session).snapshot();
            int partition = snapshot.listPartitions().getFirst();
            String nodeName = snapshot.getPreferredHolder(partition);
            for (Selection selection : SELECTIONS) {
                PageRequest request = new PageRequest(snapshot.id(), partition, nodeName, selection, null);
                server.runOperation(
                        BackupMethods.READ_OPERATION,
                        BackupMethods.READ_PAGE.requestCodec().toBytes(request));
            }
        } finally {
            server.runOperation(BackupMethods.END_OPERATION, session);
        }
    }
}
