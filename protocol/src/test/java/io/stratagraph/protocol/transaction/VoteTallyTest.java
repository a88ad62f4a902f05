package io.stratagraph.protocol.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoteTallyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', nullValues = "undecided", textBlock = """
            1 | prepared:5                            | committed:5
            3 | prepared:5 prepared:9 prepared:7      | committed:9
            3 | prepared:5 prepared:9                 | undecided
            2 | prepared:5 notLeader                  | undecided
            2 | prepared:5 noRecord                   | undecided
            2 | noRecord noRecord                     | undecided
            2 | prepared:5 aborted:CONFLICT           | aborted:CONFLICT
            3 | aborted:ID_TAKEN                      | aborted:ID_TAKEN
            2 | aborted:CONFLICT prepared:5           | aborted:CONFLICT
            2 | aborted:ID_TAKEN aborted:UNAVAILABLE  | aborted:ID_TAKEN
            3 | prepared:5 committed:9                | committed:9
            3 | noRecord committed:9 prepared:5       | committed:9
            """)
    void commitsOnlyIfEveryParticipantPrepared(int participantCount, String votes, @Nullable String expected) {
        VoteTally tally = new VoteTally(participantCount);

        for (String vote : votes.split(" ", -1)) {
            tally.add(parseStatus(vote));
        }

        assertThat(tally.getDecision()).isEqualTo(expected == null ? null : parseStatus(expected));
    }

    private static TransactionStatus parseStatus(String text) {
        String[] parts = text.split(":", -1);
        return switch (parts[0]) {
            case "prepared" -> new TransactionStatus.Prepared(Long.parseLong(parts[1]));
            case "committed" -> new TransactionStatus.Committed(Long.parseLong(parts[1]), null);
            case "aborted" -> new TransactionStatus.Aborted(AbortReason.valueOf(parts[1]), "", null);
            case "noRecord" -> new TransactionStatus.NoRecord();
            case "notLeader" -> new TransactionStatus.NotLeader(null);
            default -> throw new IllegalArgumentException("Unknown status=" + text);
        };
    }
}
