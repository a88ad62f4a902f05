package io.stratagraph.model.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.StratagraphException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatesTest {
    @ParameterizedTest
    @CsvSource({
        "2024-02, 2024-02-01T00:00Z",
        "2024-02-29, 2024-02-29T00:00Z",
        "2024-02-29T08:30:00, 2024-02-29T08:30Z",
        "2024-02-29T24:00:00Z, 2024-03-01T00:00Z",
        "2024-02-29T08:30:00.5+0200, 2024-02-29T08:30:00.500+02:00",
        "2024-02-29T08:30:00-05:00, 2024-02-29T08:30-05:00"
    })
    void parsesIsoForms(String text, String expected) {
        assertThat(Dates.parse(text)).hasToString(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"2025-02-29", "2025-04-31", "2025-02-30T00:00:00Z", "2025-13", "2025-01-01T25:00:00Z", "x", ""})
    void refusesInvalidDates(String text) {
        assertThatThrownBy(() -> Dates.parse(text))
                .isInstanceOf(StratagraphException.class)
                .hasMessageContaining("ISO 8601");
    }
}
