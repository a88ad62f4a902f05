package io.stratagraph.client.snapshot;

import io.stratagraph.protocol.backup.BackupMethods.Page;
import io.stratagraph.protocol.backup.BackupMethods.Selection;
import java.io.IOException;
import java.util.List;

/** One snapshot of the whole graph, which can be scanned any number of times. */
public interface SnapshotSource {
    /** The pages of one replica of a partition. */
    interface PartitionReader {
        Iterable<Page> readPages(Selection selection);
    }

    /** Processes one partition. If its replica fails, it runs again from the start, and must then replace its earlier output. */
    interface PartitionTask<R> {
        R processPartition(int partition, PartitionReader reader) throws IOException;
    }

    /** Runs {@code task} for all partitions in parallel, and returns the results by partition. {@code phase} names it in the progress. */
    <R> List<R> scanPartitions(String phase, PartitionTask<R> task) throws IOException, InterruptedException;
}
