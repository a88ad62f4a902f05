package io.stratagraph.verification.simulator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class BaselineTest {
    @Test
    void excusesASearchWithoutAnIndexOnlyAfterTheLossOfTheSchema() {
        GraphModel model =
                new Baseline(2, 1, List.of(), List.of(), true).toModel().copy();

        model.searchWithoutIndex();

        assertThat(model.getRejection()).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThatThrownBy(Baseline.EMPTY.toModel()::searchWithoutIndex).isInstanceOf(Violation.class);
    }
}
