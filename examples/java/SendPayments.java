import static org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource.traversal;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.V;

import org.apache.tinkerpop.gremlin.driver.Cluster;
import org.apache.tinkerpop.gremlin.driver.remote.DriverRemoteConnection;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;

/** Records each payment exactly once, whichever front server fails. Arguments: HOST PORT BUYER SELLER COUNT. */
public class SendPayments {
    static final int MAX_ATTEMPTS = 100;

    public static void main(String[] arguments) throws Exception {
        Cluster cluster = Cluster.build(arguments[0]).port(Integer.parseInt(arguments[1])).create();
        try {
            GraphTraversalSource g = traversal().withRemote(DriverRemoteConnection.using(cluster, "g"));
            for (int number = 0; number < Integer.parseInt(arguments[4]); number++) {
                sendPayment(g, arguments[2], arguments[3], arguments[2] + "-payment-" + number);
                System.out.println("paid " + number);
            }
        } finally {
            cluster.close();
        }
    }

    static void sendPayment(GraphTraversalSource g, String buyer, String seller, String paymentId) throws InterruptedException {
        // A resend must have the same values as the first attempt.
        long createdAt = System.currentTimeMillis();
        for (int attempt = 1; ; attempt++) {
            try {
                g.with("idempotencyKey", paymentId)
                        .V(buyer).addE("paid").to(V(seller))
                        .property("payment_id", paymentId).property("created_at", createdAt)
                        .iterate();
                return;
            } catch (RuntimeException error) {
                // With the key, a resend is safe after RETRYABLE, UNKNOWN_OUTCOME and a lost connection alike.
                String message = String.valueOf(error.getMessage());
                if (attempt == MAX_ATTEMPTS || message.contains("INVALID_REQUEST:") || message.contains("CONSTRAINT_VIOLATION:")) {
                    throw error;
                }
                Thread.sleep(100);
            }
        }
    }
}
