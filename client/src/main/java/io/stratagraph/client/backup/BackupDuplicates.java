package io.stratagraph.client.backup;

import io.stratagraph.client.backup.RestoreRequests.EdgeConflict;
import io.stratagraph.client.backup.RestoreRequests.Violation;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Distinguishes the duplicates that a backup holds in its unique indexes and edge ids from values that clients took during its restore. */
final class BackupDuplicates {
    private static final int MAX_NAMED_COUNT = 100;

    private final BackupDirectory directory;
    private final int partitionCount;
    private final List<IndexDefinition> indexes;

    BackupDuplicates(BackupDirectory directory, BackupManifest manifest) {
        this.directory = directory;
        this.partitionCount = manifest.partitionCount();
        this.indexes = manifest.schema().applyTo(Schema.EMPTY).indexes();
    }

    /** Throws unless each of {@code violations} shares a unique value with a vertex of the backup that the cluster accepted. */
    void checkViolations(List<Violation> violations) throws IOException {
        Set<ElementId> refusedIds = new HashSet<>();
        Set<ClaimKey> unsharedKeys = new HashSet<>();
        for (Violation violation : violations) {
            refusedIds.add(violation.row().vertex().id());
            deriveClaimKeys(violation.row().vertex()).forEach(unsharedKeys::add);
        }
        directory.forEachBlockOfKind(
                ElementKind.VERTICES,
                partitionCount,
                block -> BackupMethods.VERTICES_CODEC.fromBytes(block).stream()
                        .filter(vertex -> !refusedIds.contains(vertex.id()))
                        .flatMap(this::deriveClaimKeys)
                        .forEach(unsharedKeys::remove));
        List<String> causes = violations.stream()
                .filter(violation -> deriveClaimKeys(violation.row().vertex()).allMatch(unsharedKeys::contains))
                .map(Violation::cause)
                .toList();
        requireNoClientWrite("vertexCount", causes);
    }

    /** Throws unless each of {@code conflicts} shares its id with an edge of the backup that was not refused for it. */
    void checkEdgeConflicts(List<EdgeConflict> conflicts) throws IOException {
        Set<EdgeKey> refusedKeys = conflicts.stream().map(EdgeConflict::key).collect(Collectors.toSet());
        Set<ElementId> unsharedIds =
                refusedKeys.stream().map(EdgeKey::localId).collect(Collectors.toCollection(HashSet::new));
        directory.forEachBlockOfKind(
                ElementKind.EDGES,
                partitionCount,
                block -> BackupMethods.EDGES_CODEC.fromBytes(block).stream()
                        .map(EdgeRecord::key)
                        .filter(key -> key.supplied() && !refusedKeys.contains(key))
                        .forEach(key -> unsharedIds.remove(key.localId())));
        requireNoClientWrite(
                "edgeCount",
                conflicts.stream()
                        .filter(conflict -> unsharedIds.contains(conflict.key().localId()))
                        .map(EdgeConflict::cause)
                        .toList());
    }

    private static void requireNoClientWrite(String countName, List<String> causes) {
        if (!causes.isEmpty()) {
            throw new CommandException(
                    "The restore is incomplete, because writes of clients conflict with %s=%d of the backup; undo them and add --resume, or restore into an empty cluster:\n  %s"
                            .formatted(
                                    countName,
                                    causes.size(),
                                    String.join("\n  ", causes.subList(0, Math.min(causes.size(), MAX_NAMED_COUNT)))));
        }
    }

    private Stream<ClaimKey> deriveClaimKeys(VertexRecord vertex) {
        return indexes.stream()
                .filter(index -> index.unique() && index.acceptsLabel(vertex.label()))
                .flatMap(index -> index.computeClaimKeys(vertex).stream());
    }
}
