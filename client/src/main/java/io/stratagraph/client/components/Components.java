package io.stratagraph.client.components;

import io.stratagraph.client.snapshot.VertexNumbering;
import io.stratagraph.model.ElementId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The components of at least a minimum size, as linked lists of vertex numbers. A component is identified by its
 * <b>representative</b>, the member with the lowest id, so its name does not depend on the run or on the cluster's layout.
 */
public final class Components {
    /** The order of {@link ElementId} is that of encoded keys, which from 128 bytes on is not by length. */
    private static final Comparator<ElementId> ID_ORDER = Comparator.<ElementId>comparingInt(
                    id -> id.isString() ? ElementId.CODEC.toBytes(id).length : 0)
            .thenComparing(Comparator.naturalOrder());

    private static final int NO_VERTEX = -1;

    /** The totals of a run. {@code vertexCount} counts the members of the listed components. */
    public record Summary(int componentCount, int vertexCount, int largestSize, int hubCount, long edgeCount) {}

    interface MemberVisitor {
        void visitMember(ElementId component, int vertex);
    }

    private final VertexNumbering vertices;
    private final int[] nextMembers;

    /** The largest component is first, and those of equal size are ordered by id. */
    private final IntArrayList representatives = new IntArrayList();

    /** By vertex, the representative of its component, or {@link #NO_VERTEX} if that is not listed. */
    private final int[] representativesByVertex;

    private final Summary summary;

    Components(VertexNumbering vertices, DisjointSets sets, BitSet hubs, int minSize, long edgeCount) {
        this.vertices = vertices;
        int vertexCount = vertices.getVertexCount();
        nextMembers = new int[vertexCount];
        int[] sizes = new int[vertexCount];
        // Each list is a cycle. A root has the lowest number of its set, so it starts its cycle.
        for (int vertex = 0; vertex < vertexCount; vertex++) {
            int root = sets.findRoot(vertex);
            nextMembers[vertex] = root == vertex ? root : nextMembers[root];
            nextMembers[root] = vertex;
            sizes[root]++;
        }
        representativesByVertex = new int[vertexCount];
        Arrays.fill(representativesByVertex, NO_VERTEX);
        int memberCount = 0;
        for (int vertex = 0; vertex < vertexCount; vertex++) {
            if (sizes[vertex] >= minSize && !hubs.get(vertex) && representativesByVertex[vertex] == NO_VERTEX) {
                sizes[addComponent(vertex)] = sizes[vertex];
                memberCount += sizes[vertex];
            }
        }
        representatives.unstableSort((int left, int right) -> sizes[left] == sizes[right]
                ? ID_ORDER.compare(vertices.getId(left), vertices.getId(right))
                : Integer.compare(sizes[right], sizes[left]));
        int largestSize = representatives.isEmpty() ? 0 : sizes[representatives.getInt(0)];
        summary = new Summary(representatives.size(), memberCount, largestSize, hubs.cardinality(), edgeCount);
    }

    /** Lists the component of {@code root}, and returns its representative. */
    private int addComponent(int root) {
        int representative = root;
        ElementId lowestId = vertices.getId(root);
        for (int member = nextMembers[root]; member != root; member = nextMembers[member]) {
            ElementId id = vertices.getId(member);
            if (ID_ORDER.compare(id, lowestId) < 0) {
                lowestId = id;
                representative = member;
            }
        }
        for (int member = root; representativesByVertex[member] == NO_VERTEX; member = nextMembers[member]) {
            representativesByVertex[member] = representative;
        }
        representatives.add(representative);
        return representative;
    }

    public Summary getSummary() {
        return summary;
    }

    VertexNumbering getVertices() {
        return vertices;
    }

    /** Returns the name of the listed component of {@code vertex}, or null. */
    @Nullable
    ElementId findComponent(int vertex) {
        int representative = representativesByVertex[vertex];
        return representative == NO_VERTEX ? null : vertices.getId(representative);
    }

    /** Visits one component after another, each from its representative. */
    void visitMembers(MemberVisitor visitor) {
        for (int representative : representatives) {
            ElementId component = vertices.getId(representative);
            int member = representative;
            do {
                visitor.visitMember(component, member);
                member = nextMembers[member];
            } while (member != representative);
        }
    }
}
