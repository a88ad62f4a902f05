package io.stratagraph.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.net.LoopGroup;
import io.stratagraph.runtime.net.NettyLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class SyncBatcherTest {
    private final BlockingQueue<Runnable> diskTasks = new LinkedBlockingQueue<>();
    private final SyncBatcher batcher = new SyncBatcher(diskTasks::add);

    @Test
    void completesTheSyncsOfAnIterationTogetherEachWithItsOwnResult() throws InterruptedException {
        try (LoopGroup group = new LoopGroup(Runnable::run, true)) {
            NettyLoop loop = group.addLoop("loop", _ -> {});
            List<CompletableFuture<Void>> syncs = CompletableFuture.supplyAsync(
                            () -> List.of(batcher.addSync(loop, () -> null), batcher.addSync(loop, () -> {
                                throw new IOException("full");
                            })),
                            loop)
                    .join();
            Runnable firstTask = diskTasks.take();
            Runnable secondTask = diskTasks.take();
            CompletableFuture<Void> laterSync = Futures.callOnLoop(loop, () -> batcher.addSync(loop, () -> null));

            firstTask.run();
            diskTasks.take().run();
            laterSync.join();
            assertThat(syncs).noneMatch(CompletableFuture::isDone);

            secondTask.run();
            syncs.getFirst().join();
            assertThatThrownBy(syncs.getLast()::join).hasCauseInstanceOf(IOException.class);
        }
    }
}
