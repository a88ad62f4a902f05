package io.stratagraph.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.raft.StateMachine;
import io.stratagraph.raft.core.LogBase;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.Simulation;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotSenderTest {
    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.addNode("leader").start();

    /** The owner of the result takes the node out of service if it fails. */
    @Test
    void endsWithoutAnErrorIfItsSourceIsCancelledOnceTheSnapshotIsNotNeeded() {
        StateMachine.SnapshotSource source = new StateMachine.SnapshotSource() {
            @Override
            public CompletableFuture<byte[]> readChunk() {
                return CompletableFuture.failedFuture(new CancellationException());
            }

            @Override
            public void close() {}
        };
        RaftMethods.SnapshotOffer offer = new RaftMethods.SnapshotOffer(0, 1, "leader", 1, 1, 1, LogBase.EMPTY);

        boolean isInstalled = simulation.await(Futures.callOnLoop(
                runtime.getLoop(), () -> new SnapshotSender(runtime, () -> null, offer, source).send()));

        assertThat(isInstalled).isFalse();
    }
}
