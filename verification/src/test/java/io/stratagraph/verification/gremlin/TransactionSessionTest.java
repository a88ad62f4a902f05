package io.stratagraph.verification.gremlin;

import static io.stratagraph.verification.gremlin.DriverErrors.assertRefused;
import static org.apache.tinkerpop.gremlin.process.traversal.AnonymousTraversalSource.traversal;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.verification.cluster.TestCluster;
import java.nio.file.Path;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.apache.tinkerpop.gremlin.driver.remote.DriverRemoteConnection;
import org.apache.tinkerpop.gremlin.process.traversal.GraphOp;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Transaction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code g.tx()} through the stock driver. {@code observer} is connected to another front server. */
class TransactionSessionTest {
    private static TestCluster cluster;
    private static GraphTraversalSource g;
    private static GraphTraversalSource observer;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory);
        cluster.applySchema("indexes: [{label: card, property: status, type: string}]");
        g = cluster.connect(0);
        observer = cluster.connect(1);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void showsWritesToOthersOnlyAfterCommit() {
        Transaction transaction = g.tx();
        GraphTraversalSource inside = transaction.begin();
        inside.addV().property(T.id, "committed").iterate();
        inside.V("committed").property("n", 1).iterate();
        assertThat(inside.V("committed").values("n").next()).isEqualTo(1);
        assertThat(observer.V("committed").hasNext()).isFalse();
        transaction.commit();
        assertThat(observer.V("committed").values("n").next()).isEqualTo(1);
    }

    @Test
    void discardsWritesOnRollback() {
        Transaction transaction = g.tx();
        transaction
                .begin(GraphTraversalSource.class)
                .addV()
                .property(T.id, "discarded")
                .iterate();
        transaction.rollback();
        assertThat(observer.V("discarded").hasNext()).isFalse();
    }

    @Test
    void failsCommitOnlyIfAPropertyThatItReadHasChanged() {
        g.addV()
                .property(T.id, "counter")
                .property("read", 0)
                .property("written", 0)
                .iterate();
        Transaction blind = g.tx();
        blind.begin(GraphTraversalSource.class)
                .V("counter")
                .has("read", 0)
                .property("written", 1)
                .iterate();
        observer.V("counter").property("written", 2).iterate();
        blind.commit();

        Transaction stale = g.tx();
        stale.begin(GraphTraversalSource.class)
                .V("counter")
                .has("read", 0)
                .property("written", 3)
                .iterate();
        observer.V("counter").property("read", 1).iterate();
        assertRefused(596, stale::commit).startsWith("RETRYABLE: ");
        assertRefused(596, stale::commit);
        stale.rollback();
        assertThat(observer.V("counter").values("written").next()).isNotEqualTo(3);
    }

    @Test
    void refusesCommitAfterAFailedRequest() {
        Transaction transaction = g.tx();
        GraphTraversalSource inside = transaction.begin();
        assertRefused(595, () -> inside.addV().property(T.id, "partial").fail().iterate());
        assertRefused(499, transaction::commit).contains("rollback()");
        transaction.rollback();
        assertThat(observer.V("partial").hasNext()).isFalse();
    }

    @Test
    void failsASearchWhoseResultHasChanged() {
        Transaction transaction = g.tx();
        GraphTraversalSource inside = transaction.begin();
        assertThat(inside.V().has("card", "status", "flagged").toList()).isEmpty();
        observer.addV("card").property("status", "flagged").iterate();
        assertRefused(596, () -> inside.V().has("card", "status", "flagged").toList());
        transaction.rollback();
    }

    @Test
    void refusesToContinueATransactionOnAnotherConnection() {
        Client first = cluster.openDriver(0).connect("moved-session");
        traversal()
                .with(DriverRemoteConnection.using(first, "g"))
                .addV()
                .property(T.id, "first-half")
                .iterate();
        // This is what a driver does when its load balancer hands it another front server.
        Client second = cluster.openDriver(1).connect("moved-session");
        GraphTraversalSource continued = traversal().with(DriverRemoteConnection.using(second, "g"));
        assertRefused(596, () -> continued.addV().property(T.id, "second-half").iterate())
                .contains("connection was lost");
        assertRefused(
                596,
                () -> second.alias("g")
                        .submit(GraphOp.TX_COMMIT.getBytecode())
                        .all()
                        .join());
        assertThat(observer.V("first-half", "second-half").toList()).isEmpty();
    }

    @Test
    void commitsEachScriptOfASessionUntilItBeginsATransaction() {
        Client session = cluster.openDriver(0).connect("script-session");
        session.submit("g.addV().property(id, 'alone')").all().join();
        assertThat(observer.V("alone").hasNext()).isTrue();
        session.submit("g.tx().begin()").all().join();
        session.submit("g.addV().property(id, 'inside')").all().join();
        assertThat(observer.V("inside").hasNext()).isFalse();
        session.submit("g.tx().commit()").all().join();
        assertThat(observer.V("inside").hasNext()).isTrue();
    }

    @Test
    void refusesToRollBackAScriptThatCommittedByItself() {
        Client session = cluster.openDriver(0).connect("unbegun-session");
        session.submit("g.addV()").all().join();
        assertRefused(499, () -> session.submit("g.tx().rollback()").all().join())
                .contains("g.tx().begin()");
        assertThat(session.submit("g.tx().rollback()").all().join()).isEmpty();
    }
}
