package io.stratagraph.bench.check;

import static io.stratagraph.bench.data.GeneratedLinks.ACCOUNTS_PER_RING_BLOCK;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.VertexKind;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the output of {@code components} with the rings of the generated graph. */
public final class RingChecker {
    private static final Pattern ACCOUNT_ROW = Pattern.compile("([^,]+),(\\d{1,10}),account");

    /** A ring is found if all of its accounts are listed in one component. */
    public record Result(int ringCount, int foundCount) {}

    private RingChecker() {}

    public static Result checkRings(Dataset dataset, Stream<String> csvLines) {
        Map<Integer, String> componentsByAccount = new HashMap<>();
        csvLines.map(ACCOUNT_ROW::matcher).filter(Matcher::matches).forEach(row -> {
            int account = dataset.getSpec().idFormat().toVertex(Long.valueOf(row.group(2)));
            if (account % ACCOUNTS_PER_RING_BLOCK < dataset.getLinks().getRingSize(account)) {
                componentsByAccount.put(account, row.group(1));
            }
        });
        int accountCount = dataset.getCount(VertexKind.ACCOUNT);
        int foundCount = 0;
        for (int first = 0; first < accountCount; first += ACCOUNTS_PER_RING_BLOCK) {
            String component = componentsByAccount.get(first);
            int end = Math.min(accountCount, first + dataset.getLinks().getRingSize(first));
            if (component != null
                    && IntStream.range(first, end)
                            .mapToObj(componentsByAccount::get)
                            .allMatch(component::equals)) {
                foundCount++;
            }
        }
        return new Result(Math.ceilDiv(accountCount, ACCOUNTS_PER_RING_BLOCK), foundCount);
    }
}
