package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNetwork;
import io.stratagraph.storage.StorageNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Learns the commit version of each attempt from the messages of the commit protocol, or else from a replica.
 *
 * <p>The versions only propose a serial order: {@link SerialReplay} accepts it if it explains what the clients saw. In
 * addition, all participants of a transaction must report the same decision.
 */
public final class CommitObserver implements SimulatedNetwork.Interceptor {
    private static final Map<Integer, RpcMethod<?, ?>> METHODS_BY_ID = Stream.<RpcMethod<?, ?>>of(
                    TransactionMethods.PREPARE,
                    TransactionMethods.RESOLVE,
                    TransactionMethods.RESOLVE_WITH_INTENTS,
                    TransactionMethods.CONFIRM,
                    TransactionMethods.FENCE)
            .collect(Collectors.toMap(RpcMethod::id, method -> method));

    private static final class Transaction {
        private final Map<Integer, Long> minCommitTimestamps = new HashMap<>();
        private int participantCount;
        private long commitTimestamp;
        private boolean isAborted;

        /** 0 unless a witness was asked to commit it. */
        private int confirmNumber;
    }

    private final Map<Long, Transaction> transactions = new HashMap<>();
    private final Map<Integer, Long> transactionIds = new HashMap<>();
    private final Map<Long, PrepareRecord> undecided = new LinkedHashMap<>();

    private final Set<Long> ignoredIds = new HashSet<>();
    private int confirmCount;
    private long firstCheckedEpoch = Recovery.FIRST_EPOCH;

    /** Forgets all transactions so far, and ignores later ones with a snapshot from before {@code epoch}. */
    public void ignoreEpochsBefore(long epoch) {
        firstCheckedEpoch = epoch;
        ignoredIds.addAll(transactions.keySet());
        undecided.clear();
    }

    @Override
    public boolean intercept(SimulatedMessage message) {
        RpcMethod<?, ?> method = METHODS_BY_ID.get(message.getMethod().id());
        if (method == null) {
            return false;
        }
        Object response =
                message.isRequest() ? null : message.decodeBody(method).orElse(null);
        switch (message.decodeRequest(method).orElseThrow()) {
            case TransactionMethods.PrepareRequest prepare -> {
                if (prepare.epoch() < firstCheckedEpoch) {
                    ignoredIds.add(prepare.record().key().id());
                } else if (message.isRequest()) {
                    observePrepare(prepare.record());
                }
                observeStatus(
                        prepare.record().key().id(),
                        prepare.partition(),
                        response instanceof TransactionMethods.PrepareResponse vote ? vote.status() : null);
            }
            case TransactionMethods.ConfirmRequest confirm -> {
                Transaction transaction = getTransaction(confirm.key().id());
                if (transaction.confirmNumber == 0) {
                    transaction.confirmNumber = ++confirmCount;
                }
                observeStatus(confirm.key().id(), confirm.partition(), response);
            }
            case TransactionMethods.FenceRequest fence ->
                observeStatus(fence.key().id(), fence.partition(), response);
            case TransactionMethods.ResolveRequest resolve -> {
                if (resolve.commitTimestamp() != TransactionMethods.ResolveRequest.ABORTED
                        && !ignoredIds.contains(resolve.transactionId())) {
                    observeCommit(resolve.transactionId(), resolve.commitTimestamp());
                }
            }
            default -> {}
        }
        return false;
    }

    /** Looks up the transactions whose decision no message has carried, as when both ends died before the response. */
    public void inspectReplicas(List<StorageNode> nodes) {
        undecided.keySet().removeIf(id -> getTransaction(id).isAborted || getTransaction(id).commitTimestamp != 0);
        for (PrepareRecord record : undecided.values()) {
            for (int partition : record.participants()) {
                nodes.forEach(node ->
                        observeStatus(record.key().id(), partition, node.findAppliedStatus(partition, record.key())));
            }
        }
    }

    /** Returns null if the attempt did not commit, or if its outcome was collected before it was seen. */
    @Nullable
    Version findVersion(Attempt attempt) {
        Long transactionId = transactionIds.get(attempt.getNumber());
        if (transactionId == null) {
            return null;
        }
        long commitTimestamp = getTransaction(transactionId).commitTimestamp;
        return commitTimestamp == 0 ? null : new Version(commitTimestamp, transactionId);
    }

    /**
     * Orders the commits with one timestamp before their ids do. A transaction that repeats its searches at that timestamp follows all
     * that it has seen there: those without a witness, and those that were confirmed before it.
     */
    int getTieRank(long transactionId) {
        return getTransaction(transactionId).confirmNumber;
    }

    private void observePrepare(PrepareRecord record) {
        undecided.put(record.key().id(), record);
        getTransaction(record.key().id()).participantCount = record.participants().length;
        for (Mutation mutation : record.decodeMutations()) {
            if (mutation instanceof Mutation.CreateVertex(VertexRecord vertex)
                    && vertex.label().equals(Attempt.RECEIPT_LABEL)) {
                transactionIds.put(Attempt.parseReceipt(vertex), record.key().id());
            }
        }
    }

    private void observeStatus(long transactionId, int partition, @Nullable Object status) {
        if (ignoredIds.contains(transactionId)) {
            return;
        }
        Transaction transaction = getTransaction(transactionId);
        if (status instanceof TransactionStatus.Committed committed) {
            observeCommit(transactionId, committed.commitTimestamp());
        } else if (status instanceof TransactionStatus.Aborted) {
            transaction.isAborted = true;
            checkAgreement(transactionId, transaction, transaction.commitTimestamp);
        } else if (status instanceof TransactionStatus.Prepared prepared) {
            transaction.minCommitTimestamps.put(partition, prepared.minCommitTimestamp());
            if (transaction.minCommitTimestamps.size() == transaction.participantCount) {
                observeCommit(transactionId, Collections.max(transaction.minCommitTimestamps.values()));
            }
        }
    }

    private void observeCommit(long transactionId, long commitTimestamp) {
        Transaction transaction = getTransaction(transactionId);
        checkAgreement(transactionId, transaction, commitTimestamp);
        transaction.commitTimestamp = commitTimestamp;
    }

    private static void checkAgreement(long transactionId, Transaction transaction, long commitTimestamp) {
        if ((commitTimestamp != 0 && transaction.isAborted)
                || (transaction.commitTimestamp != 0 && transaction.commitTimestamp != commitTimestamp)) {
            throw new Violation("P5: transaction=%d has two decisions: commitTimestamp=%d, and %s"
                    .formatted(
                            transactionId,
                            commitTimestamp,
                            transaction.isAborted ? "abort" : transaction.commitTimestamp));
        }
    }

    private Transaction getTransaction(long transactionId) {
        return transactions.computeIfAbsent(transactionId, ignored -> new Transaction());
    }
}
