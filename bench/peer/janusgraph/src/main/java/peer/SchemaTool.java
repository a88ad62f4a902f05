package peer;

import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.janusgraph.core.EdgeLabel;
import org.janusgraph.core.JanusGraph;
import org.janusgraph.core.JanusGraphFactory;
import org.janusgraph.core.schema.ConsistencyModifier;
import org.janusgraph.core.schema.JanusGraphManagement;
import org.janusgraph.core.schema.Mapping;

/** Arguments: properties_file. Creates the schema if absent. No server may be running. */
public final class SchemaTool {
    public static void main(String[] arguments) {
        try (JanusGraph graph = JanusGraphFactory.open(arguments[0])) {
            JanusGraphManagement management = graph.openManagement();
            if (!management.containsVertexLabel("account")) createSchema(management);
            management.commit();
        }
        System.exit(0);
    }

    private static void createSchema(JanusGraphManagement management) {
        for (String label : List.of("account", "card", "device", "address", "benchmark_record")) management.makeVertexLabel(label).make();
        for (String key : List.of("email", "phone", "fingerprint", "status", "postal_code", "content")) {
            management.makePropertyKey(key).dataType(String.class).make();
        }
        for (String key : List.of("last_payment_at", "flagged_at", "ip_number", "amount", "created_at")) {
            management.makePropertyKey(key).dataType(Long.class).make();
        }
        management.makePropertyKey("risk_score").dataType(Double.class).make();
        management.makePropertyKey("flagged").dataType(Boolean.class).make();
        for (String label : List.of("uses_card", "uses_device", "ships_to")) management.makeEdgeLabel(label).make();
        EdgeLabel paid = management.makeEdgeLabel("paid").make();
        management.buildEdgeIndex(paid, "paid_by_time", Direction.BOTH, Order.desc, management.getPropertyKey("created_at"));

        createUniqueIndex(management, "account", "email");
        createUniqueIndex(management, "card", "fingerprint");
        startIndex(management, "by_phone", "account", "phone").buildCompositeIndex();
        startIndex(management, "accounts", "account", "last_payment_at").buildMixedIndex("search");
        startIndex(management, "devices", "device", "ip_number").buildMixedIndex("search");
        startIndex(management, "cards", "card", "flagged_at")
                .addKey(management.getPropertyKey("status"), Mapping.STRING.asParameter()).buildMixedIndex("search");
    }

    private static void createUniqueIndex(JanusGraphManagement management, String label, String key) {
        management.setConsistency(
                startIndex(management, "by_" + key, label, key).unique().buildCompositeIndex(), ConsistencyModifier.LOCK);
    }

    private static JanusGraphManagement.IndexBuilder startIndex(
            JanusGraphManagement management, String name, String label, String key) {
        return management.buildIndex(name, Vertex.class)
                .addKey(management.getPropertyKey(key)).indexOnly(management.getVertexLabel(label));
    }
}
