package io.stratagraph.raft.wal;

/** The write-ahead log is corrupt, incomplete or of an unsupported version. */
public final class LogDamagedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    LogDamagedException(String fileName, String problem) {
        super(
                "Write-ahead log file %s %s. Empty the node's data directory and restart it: it copies its replicas from the other nodes. Copy the directory elsewhere first: it may hold the last intact replica of a partition."
                        .formatted(fileName, problem));
    }
}
