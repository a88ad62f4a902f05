package io.stratagraph.client.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchWindowTest {
    private final BatchWindow window = new BatchWindow(20);

    @Test
    void growsToItsMaximumWhileBatchesAreFast() throws InterruptedException {
        for (int batch = 0; batch < 200; batch++) {
            window.acquire();
            window.release(1, 0);
        }
        assertThat(window.getSize()).isEqualTo(20);
    }

    @Test
    void shrinksOncePerWindowOfSlowBatches() throws InterruptedException {
        for (int batch = 0; batch < BatchWindow.INITIAL_SIZE; batch++) {
            window.acquire();
        }
        for (int batch = 0; batch < BatchWindow.INITIAL_SIZE; batch++) {
            window.release(1, 2 * BatchWindow.BASE_LIMIT_NANOS);
        }
        assertThat(window.getSize()).isEqualTo(6);
    }
}
