package io.stratagraph.bench.check;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.GeneratedLinks;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.bench.traffic.WriteLog;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;

/**
 * The links between accounts and identifiers, generated and written, in both directions.
 *
 * <p>A written edge is named by the first write that may have created it. {@code mergeE} creates at most one edge per
 * account and device, which is required once any write of that pair is; each {@code addE} creates its own edge.
 */
final class LinkModel {
    /**
     * The neighbors of a vertex, once per edge.
     *
     * @param vertices the first {@code requiredCount} must be visible, and those up to {@code count} may be
     * @param isComplete false if the vertex has more than {@code count} possible neighbors
     */
    record Neighbors(int[] vertices, int requiredCount, int count, boolean isComplete) {
        /** Returns whether {@code limit(limit)} passes every neighbor, whichever of the possible edges exist. */
        boolean isWithin(int limit) {
            return isComplete && count <= limit;
        }
    }

    private final Dataset dataset;
    private final WriteLog writes;
    private final WriteOutcomes outcomes;
    private final IntMultimap generatedAccounts;
    private final Long2IntOpenHashMap firstEdgeByPair = new Long2IntOpenHashMap();
    private final IntMultimap edgesByVertex;
    /** For each edge, a write that creates it: an acknowledged one if there is any. Races only weaken a check. */
    private final int[] creatingWrites;

    LinkModel(GeneratedIndexes generated, WriteOutcomes outcomes) {
        this.outcomes = outcomes;
        this.writes = outcomes.getWrites();
        this.dataset = writes.getDataset();
        this.generatedAccounts = generated.getAccountsByIdentifier();
        this.creatingWrites = new int[writes.getWriteCount()];
        firstEdgeByPair.defaultReturnValue(-1);
        firstEdgeByPair.ensureCapacity(writes.getWriteCount() / 3);
        BitSet edges = new BitSet();
        outcomes.forEachPossibleWrite(Operation.MERGE_ACCOUNT, write -> {
            firstEdgeByPair.putIfAbsent(getPair(write), write);
            edges.set(write);
            creatingWrites[write] = write;
        });
        outcomes.forEachPossibleWrite(Operation.LINK_DEVICE, write -> {
            if (!dataset.getLinks().hasLink(writes.getAccount(write), writes.getTarget(write))
                    && firstEdgeByPair.putIfAbsent(getPair(write), write) < 0) {
                edges.set(write);
                creatingWrites[write] = write;
            } else if (outcomes.isAcknowledged(write)) {
                recordDeviceLink(write);
            }
        });
        this.edgesByVertex = new IntMultimap(
                dataset.getVertexCount() + writes.getWriteCount(),
                sink -> edges.stream().forEach(edge -> {
                    sink.add(writes.getAccount(edge), edge);
                    sink.add(writes.getTarget(edge), edge);
                }));
    }

    int getWrittenEdgeCount() {
        return edgesByVertex.getSize() / 2;
    }

    /** Records that {@code write}, a {@code LINK_DEVICE}, has been acknowledged. */
    void recordDeviceLink(int write) {
        int edge = firstEdgeByPair.get(getPair(write));
        if (edge >= 0 && !outcomes.isAcknowledged(creatingWrites[edge])) {
            creatingWrites[edge] = write;
        }
    }

    /** Returns whether {@code vertex} is a generated account, or one that a visible write may have created. */
    boolean isPossibleAccount(int vertex, Visibility visibility) {
        int write = vertex - dataset.getVertexCount();
        return write < 0
                ? vertex >= 0 && dataset.getKind(vertex) == VertexKind.ACCOUNT
                : write < visibility.writeHorizon() && edgesByVertex.getStart(vertex) < edgesByVertex.getEnd(vertex);
    }

    boolean isPossibleLink(int account, int identifier, Visibility visibility) {
        int edge = firstEdgeByPair.get(getPair(account, identifier));
        return (edge >= 0 && edge < visibility.writeHorizon())
                || (dataset.getLinks().hasLink(account, identifier) && isInWindow(account, identifier, visibility));
    }

    /** Returns whether {@code vertex} certainly has more than {@code degree} possible neighbors in all windows together, without listing them. */
    boolean exceedsDegree(int vertex, Visibility visibility, int degree) {
        return edgesByVertex.countBelow(vertex, visibility.writeHorizon(), degree) > degree
                || (vertex < dataset.getVertexCount()
                        && generatedAccounts.getEnd(vertex) - generatedAccounts.getStart(vertex) > degree);
    }

    /** Returns the generated links alone, which takes no memory access. */
    Neighbors getGeneratedIdentifiers(int account, Visibility visibility) {
        int[] identifiers = new int[GeneratedLinks.MAX_LINKS_PER_ACCOUNT];
        int count = copyGeneratedIdentifiers(account, visibility, identifiers);
        return new Neighbors(identifiers, count, count, false);
    }

    /** Stores the generated identifiers in the window at the start of {@code identifiers}, and returns their number. */
    private int copyGeneratedIdentifiers(int account, Visibility visibility, int[] identifiers) {
        int linkCount = dataset.getLinks().getIdentifiers(account, identifiers);
        int count = 0;
        for (int index = 0; index < linkCount; index++) {
            if (isInWindow(account, identifiers[index], visibility)) {
                identifiers[count++] = identifiers[index];
            }
        }
        return count;
    }

    /** Stores the generated accounts in the window while {@code accounts} has room. Returns their number, but at most one more than fit. */
    private int copyGeneratedAccounts(int identifier, Visibility visibility, int[] accounts) {
        int count = 0;
        for (int position = generatedAccounts.getStart(identifier);
                position < generatedAccounts.getEnd(identifier);
                position++) {
            int account = generatedAccounts.getValue(position);
            if (isInWindow(account, identifier, visibility)) {
                if (count == accounts.length) {
                    return count + 1;
                }
                accounts[count++] = account;
            }
        }
        return count;
    }

    private boolean isInWindow(int account, int identifier, Visibility visibility) {
        return visibility.linkedSinceMillis() == 0
                || dataset.getLinks().getCreatedAtMillis(account, identifier) >= visibility.linkedSinceMillis();
    }

    /** Returns at most {@code maxCount} neighbors, generated ones first; for an account, {@code maxCount} is at least 10. */
    Neighbors getNeighbors(int vertex, Visibility visibility, int maxCount) {
        boolean isAccount = dataset.getKind(vertex) == VertexKind.ACCOUNT;
        int writtenStart = edgesByVertex.getStart(vertex);
        int writtenCount = edgesByVertex.countBelow(vertex, visibility.writeHorizon(), maxCount);
        int maxGeneratedCount = isAccount
                ? GeneratedLinks.MAX_LINKS_PER_ACCOUNT
                : generatedAccounts.getEnd(vertex) - generatedAccounts.getStart(vertex);
        int[] vertices = new int[Math.min(maxCount, maxGeneratedCount + writtenCount)];
        int generatedCount = isAccount
                ? copyGeneratedIdentifiers(vertex, visibility, vertices)
                : copyGeneratedAccounts(vertex, visibility, vertices);
        int count = Math.min(maxCount, generatedCount + writtenCount);
        int requiredCount = Math.min(maxCount, generatedCount);
        int optionalStart = count;
        for (int position = writtenStart; requiredCount < optionalStart; position++) {
            int edge = edgesByVertex.getValue(position);
            int index = outcomes.isRequired(creatingWrites[edge], visibility) ? requiredCount++ : --optionalStart;
            vertices[index] = isAccount ? writes.getTarget(edge) : writes.getAccount(edge);
        }
        return new Neighbors(vertices, requiredCount, count, generatedCount + writtenCount <= maxCount);
    }

    private long getPair(int write) {
        return getPair(writes.getAccount(write), writes.getTarget(write));
    }

    private static long getPair(int account, int identifier) {
        return (long) account << Integer.SIZE | identifier;
    }
}
