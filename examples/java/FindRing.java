import static org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource.traversal;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.both;

import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.remote.DriverRemoteConnection;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Transaction;

/** Builds a small fraud graph, flags a card and prints the accounts linked to it. Arguments: HOST PORT. */
public class FindRing {
    public static void main(String[] arguments) throws Exception {
        Cluster cluster = Cluster.build(arguments[0]).port(Integer.parseInt(arguments[1])).create();
        try {
            GraphTraversalSource g = traversal().withRemote(DriverRemoteConnection.using(cluster, "g"));
            // These writes commit together. Outside a transaction, each request commits by itself.
            Transaction transaction = g.tx();
            GraphTraversalSource inside = transaction.begin();
            linkAccount(inside, "ann@example.com", "card", "fingerprint", "c-1");
            linkAccount(inside, "bob@example.com", "card", "fingerprint", "c-1");
            linkAccount(inside, "bob@example.com", "device", "ip", "192.0.2.7");
            linkAccount(inside, "cat@example.com", "device", "ip", "192.0.2.7");
            linkAccount(inside, "dan@example.com", "card", "fingerprint", "c-2");
            transaction.commit();

            g.V().has("card", "fingerprint", "c-1").property("status", "flagged").iterate();

            List<Object> ring = g.V().has("card", "status", "flagged")
                    .repeat(both("uses_card", "uses_device").simplePath()).emit().times(4)
                    .hasLabel("account").dedup().values("email").order().toList();
            ring.forEach(System.out::println);
        } finally {
            cluster.close();
        }
    }

    /** Creates whichever of the account, the card or device, and the edge between them is missing. */
    static void linkAccount(GraphTraversalSource g, String email, String label, String key, String value) {
        Object account = g.mergeV(Map.of(T.label, "account", "email", email)).id().next();
        Object used = g.mergeV(Map.of(T.label, label, key, value)).id().next();
        g.mergeE(Map.of(T.label, "uses_" + label, Direction.OUT, account, Direction.IN, used)).iterate();
    }
}
