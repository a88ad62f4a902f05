package io.stratagraph.transaction.search;

import java.util.Comparator;
import java.util.List;

/**
 * What one index offers to a search.
 *
 * @param narrowedKeys the properties whose conditions narrow the ranges of {@code scan}
 * @param yieldsOrder whether the order of its keys is the requested one
 */
record ScanOption(IndexScan scan, List<String> narrowedKeys, boolean yieldsOrder) {
    /** The narrowest shape comes first, then more narrowed properties, then shorter keys. */
    static final Comparator<ScanOption> PREFERENCE = Comparator.comparing((ScanOption option) -> option.scan.shape())
            .thenComparingInt(option -> -option.narrowedKeys.size())
            .thenComparingInt(option -> option.scan.index().types().size());

    /** Returns whether {@code other} has at least the candidates of this option, so that reading it cannot pay. */
    boolean subsumes(ScanOption other) {
        return (scan.index().isComposite() || other.scan.index().isComposite())
                && narrowedKeys.containsAll(other.narrowedKeys)
                && other.scan.index().acceptsLabel(scan.index().label());
    }
}
