package io.stratagraph.bench.check;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.GeneratedLinks;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.model.CommandException;

/** The inverse of the generated links, which is built once and serves every run: 4 bytes per link and per vertex. */
public final class GeneratedIndexes {
    /** The links, 30% of the edges, are in one array. */
    private static final long MAX_EDGE_COUNT = 6_000_000_000L;

    private final IntMultimap accountsByIdentifier;

    public GeneratedIndexes(Dataset dataset) {
        if (dataset.getSpec().edgeCount() > MAX_EDGE_COUNT) {
            throw new CommandException("The answers of a graph with edges=%d cannot be checked; the limit is %d"
                    .formatted(dataset.getSpec().edgeCount(), MAX_EDGE_COUNT));
        }
        this.accountsByIdentifier = new IntMultimap(dataset.getVertexCount(), sink -> {
            int[] identifiers = new int[GeneratedLinks.MAX_LINKS_PER_ACCOUNT];
            for (int account = 0; account < dataset.getCount(VertexKind.ACCOUNT); account++) {
                int count = dataset.getLinks().getIdentifiers(account, identifiers);
                for (int index = 0; index < count; index++) {
                    sink.add(identifiers[index], account);
                }
            }
        });
    }

    IntMultimap getAccountsByIdentifier() {
        return accountsByIdentifier;
    }
}
