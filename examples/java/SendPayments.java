import static org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource.traversal;
import static org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.__.V;

import java.util.Date;
import java.util.UUID;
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
                // To resend after its own restart, an application stores the payment's id and values before the first attempt.
                sendPayment(g, parseId(arguments[2]), parseId(arguments[3]), UUID.randomUUID().toString());
                System.out.println("paid " + number);
            }
        } finally {
            cluster.close();
        }
    }

    static Object parseId(String text) {
        return text.matches("0|[1-9]\\d*") ? Long.valueOf(text) : text;
    }

    /** Throws if an account does not exist. A traversal that starts with V(buyer) would then succeed without writing. */
    static void sendPayment(GraphTraversalSource g, Object buyer, Object seller, String paymentId) throws InterruptedException {
        // A resend must have the same values as the first attempt.
        Date createdAt = new Date();
        for (int attempt = 1; ; attempt++) {
            try {
                g.with("idempotencyKey", paymentId)
                        .addE("paid").from(V(buyer)).to(V(seller))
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
