package io.stratagraph.front.admin;

import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.Role;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.admin.AdminProtocol;
import io.stratagraph.protocol.admin.AdminProtocol.DropProgress;
import io.stratagraph.protocol.admin.AdminProtocol.DropRequest;
import io.stratagraph.protocol.admin.AdminProtocol.IdType;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.expiry.VertexDrop;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Serves {@code vertex drop}: the first request marks the vertex, and each later one runs a step of its {@link VertexDrop}. */
public final class VertexOperations {
    private static final long MARK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Codec<VertexDrop> CONTINUATION_CODEC =
            Codecs.forType(VertexDrop.class).withFormatVersion("continuation", 1);

    private VertexOperations() {}

    public static AdminOperation create(TransactionManager transactions) {
        return JsonOperation.ofContext(
                AdminProtocol.DROP_VERTEX,
                Role.WRITE,
                (request, context) ->
                        continueDrop(transactions, request, context.getUserName(), context::throwIfCancelled));
    }

    public static CompletableFuture<DropProgress> continueDrop(
            TransactionManager transactions, DropRequest request, String userName, Runnable cancellationCheck) {
        CompletableFuture<VertexDrop.Progress> step = request.continuation().length == 0
                ? markVertex(transactions, request, cancellationCheck)
                : AdminOperation.decodeRequest(CONTINUATION_CODEC, request.continuation())
                        .runStep(transactions, userName);
        return step.thenApply(progress -> new DropProgress(
                progress.removedEdgeCount(),
                progress.next() == null ? new byte[0] : CONTINUATION_CODEC.toBytes(progress.next())));
    }

    private static CompletableFuture<VertexDrop.Progress> markVertex(
            TransactionManager transactions, DropRequest request, Runnable cancellationCheck) {
        return transactions.runWrite(
                transactions.getLoop().getNanos() + MARK_TIMEOUT_NANOS,
                transaction -> transaction
                        .getReader()
                        .readVertices(listCandidateIds(request), VertexQuery.LABEL)
                        .thenApply(records -> {
                            List<VertexRecord> found =
                                    records.stream().filter(Objects::nonNull).toList();
                            if (found.size() != 1) {
                                throw StratagraphException.invalidRequest(
                                        found.isEmpty()
                                                ? "No vertex has id=" + request.id()
                                                : "One vertex has the integer id=%s and another the equal string; choose one with --id-type"
                                                        .formatted(request.id()));
                            }
                            cancellationCheck.run();
                            transaction.markVertex(found.getFirst().id(), false);
                            return new VertexDrop.Progress(
                                    0, VertexDrop.startAt(found.getFirst().id()));
                        }));
    }

    private static List<ElementId> listCandidateIds(DropRequest request) {
        List<ElementId> ids = new ArrayList<>();
        if (request.idType() != IdType.INTEGER) {
            ids.add(ElementId.of(request.id()));
        }
        if (request.idType() != IdType.STRING
                && request.id().matches("0|-?[1-9][0-9]{0,18}")
                && new BigInteger(request.id()).bitLength() < Long.SIZE) {
            ids.add(ElementId.of(Long.parseLong(request.id())));
        }
        return ids;
    }
}
