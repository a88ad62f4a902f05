package io.stratagraph.front.admin;

import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.StatusReport;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.protocol.split.SplitMethods;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves {@code cluster status}, and the polls of {@code cluster recover} and {@code node decommission}. */
public final class ClusterOperations {
    private ClusterOperations() {}

    /** {@code indexNotices} supplies further sentences for the attention list of the status. */
    public static List<AdminOperation> create(
            ClusterView view, Supplier<CompletableFuture<List<String>>> indexNotices) {
        return List.of(
                JsonOperation.of(
                        AdminProtocol.GET_STATUS,
                        Role.READ,
                        () -> getStatus(view)
                                .thenCompose(report -> indexNotices.get().thenApply(notices -> {
                                    report.attention().addAll(notices);
                                    return report;
                                }))),
                JsonOperation.of(
                        AdminProtocol.FIND_OUTAGES,
                        Role.READ,
                        () -> view.createMajorityRecovery().findOutages()),
                JsonOperation.ofCancellable(
                        AdminProtocol.RECOVER_PARTITIONS,
                        Role.ADMIN,
                        (request, cancellationCheck) ->
                                view.createMajorityRecovery().validateAndPoll(request, cancellationCheck)),
                JsonOperation.ofCancellable(
                        AdminProtocol.FINALIZE_UPGRADE,
                        Role.ADMIN,
                        cancellationCheck -> finalizeUpgrade(view, cancellationCheck)),
                JsonOperation.ofCancellable(
                        AdminProtocol.SPLIT_PARTITION,
                        Role.ADMIN,
                        (request, cancellationCheck) -> splitPartition(view, request, cancellationCheck)),
                JsonOperation.ofText(AdminProtocol.DECOMMISSION_NODE, Role.ADMIN, view::decommissionNode));
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    public static CompletableFuture<StatusReport> getStatus(ClusterView view) {
        CompletableFuture<List<String>> advice = describeOutages(view);
        return view.callAcrossLeaders(MetadataProtocol.GET_STATUS, null)
                .exceptionallyCompose(error -> advice.thenCompose(lines -> CompletableFuture.failedFuture(
                        lines.isEmpty() ? error : StratagraphException.retryable(String.join("\n", lines)))))
                // An election may have ended an outage while the status was awaited.
                .thenCompose(status -> advice.thenCompose(lines -> lines.isEmpty() ? advice : describeOutages(view))
                        .thenApply(lines -> StatusReports.create(
                                status, view.getConfig().metadataVoters().keySet(), lines)));
    }

    private static CompletableFuture<List<String>> describeOutages(ClusterView view) {
        return view.createMajorityRecovery()
                .findOutages()
                .thenApply(progress -> progress.outages().stream()
                        .map(Outage::describeWithAdvice)
                        .toList());
    }

    public static CompletableFuture<AdminProtocol.UpgradeResult> finalizeUpgrade(ClusterView view) {
        return finalizeUpgrade(view, () -> {});
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private static CompletableFuture<AdminProtocol.UpgradeResult> finalizeUpgrade(
            ClusterView view, Runnable cancellationCheck) {
        return view.callAcrossLeaders(MetadataProtocol.FINALIZE_UPGRADE, null, cancellationCheck)
                .thenApply(AdminProtocol.UpgradeResult::new);
    }

    /** Starts or continues a split. A metadata leader of an earlier release does not know the call, so the feature version is checked here too. */
    public static CompletableFuture<SplitMethods.SplitProgress> splitPartition(
            ClusterView view, SplitMethods.SplitRequest request, Runnable cancellationCheck) {
        return view.callAcrossLeaders(SplitMethods.SPLIT, request, () -> {
            cancellationCheck.run();
            SplitMethods.requireSupport(view.getMap());
        });
    }
}
