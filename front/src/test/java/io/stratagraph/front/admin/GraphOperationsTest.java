package io.stratagraph.front.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import org.junit.jupiter.api.Test;

class GraphOperationsTest {
    /** Such a command would read a report of damaged replicas as clean. */
    @Test
    void refusesAnAuditWithoutABody() {
        RequestContext context = new RequestContext(new MemoryPool(1 << 20), WorkClass.BACKGROUND, Long.MAX_VALUE);

        assertThat(GraphOperations.create(null, null))
                .hasSize(3)
                .allSatisfy(operation -> assertThatThrownBy(
                                () -> operation.handler().apply(new byte[0], context))
                        .hasMessageContaining("Malformed request for operation=graph/"));
    }
}
