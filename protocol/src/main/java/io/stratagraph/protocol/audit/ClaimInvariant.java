package io.stratagraph.protocol.audit;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.audit.GraphAuditMethods.Read;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The claim of a unique value or a supplied edge id names exactly the elements that hold it. A building index is exempt. */
final class ClaimInvariant implements Invariant<Ownership> {
    private long claimCount;

    @Override
    public long getRecordCount() {
        return claimCount;
    }

    @Override
    public CompletableFuture<List<Read>> planScans(AuditSnapshot snapshot) {
        List<Read> scans =
                new ArrayList<>(List.of(new GraphAuditMethods.ScanClaims(), new GraphAuditMethods.ScanSuppliedIds()));
        AuditedClaims audited = getAuditedClaims(snapshot);
        List<String> labels = IndexDefinition.listAcceptedLabels(audited.uniqueIndexes());
        if (!audited.uniqueIndexes().isEmpty()) {
            scans.add(new GraphAuditMethods.ScanVertices(
                    new VertexQuery(labels, List.of(), true, audited.listPropertyKeys())));
        }
        return CompletableFuture.completedFuture(scans);
    }

    @Override
    public CompletableFuture<List<Ownership>> findViolations(AuditSnapshot snapshot, Read scan, Records page) {
        AuditedClaims audited = getAuditedClaims(snapshot);
        if (scan instanceof GraphAuditMethods.ScanClaims) {
            claimCount += page.claims().size();
            Set<Ownership> claimed = audited.listClaimed(page.claims());
            return readHolders(snapshot, claimed, false)
                    .thenApply(holders -> subtractSets(claimed, audited.listHeld(holders)));
        }
        Set<Ownership> held = audited.listHeld(page);
        return snapshot.getClaims(held.stream().map(Ownership::key))
                .thenApply(claims -> subtractSets(held, audited.listClaimed(claims)));
    }

    @Override
    public int estimateByteCount(Ownership violation) {
        return violation.key().getBytes().length;
    }

    @Override
    public CompletableFuture<RepairPlan> planRepair(AuditSnapshot snapshot, List<Ownership> violations) {
        AuditedClaims audited = getAuditedClaims(snapshot);
        return snapshot.getClaims(violations.stream().map(Ownership::key)).thenCompose(claims -> {
            Set<Ownership> claimed = audited.listClaimed(claims);
            return readHolders(
                            snapshot,
                            Stream.concat(claimed.stream(), violations.stream()).toList(),
                            true)
                    .thenApply(holders -> new ClaimRepairPlanner(audited, claimed, holders).planRepair(violations));
        });
    }

    private CompletableFuture<Records> readHolders(
            AuditSnapshot snapshot, Collection<Ownership> ownerships, boolean includesEdgeProperties) {
        return snapshot.getVertices(
                        Ownership.getVertices(ownerships),
                        getAuditedClaims(snapshot).listPropertyKeys())
                .thenCombine(
                        snapshot.getHalves(Direction.OUT, Ownership.getEdges(ownerships), includesEdgeProperties),
                        (vertices, edges) -> new Records(vertices, edges, List.of(), null));
    }

    private AuditedClaims getAuditedClaims(AuditSnapshot snapshot) {
        return new AuditedClaims(snapshot.getMap().schema().indexes().stream()
                .filter(index -> index.unique() && !index.isBuilding())
                .toList());
    }

    private static List<Ownership> subtractSets(Set<Ownership> expected, Set<Ownership> actual) {
        return expected.stream()
                .filter(ownership -> !actual.contains(ownership))
                .toList();
    }
}
