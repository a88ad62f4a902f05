package io.stratagraph.bench;

import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.data.Mix;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that choose the variant of a generated graph. */
final class DatasetOptions {
    @Option(
            names = "--mix",
            showDefaultValue = Visibility.NEVER,
            description = "standard (default), or windowed for string ids, time windows and range tests.")
    private Mix mix = Mix.STANDARD;

    @Option(
            names = "--ids",
            paramLabel = "FORMAT",
            description = "Vertex ids: integer, string or janusgraph (default: those of the mix).")
    private @Nullable IdFormat idFormat;

    DatasetSpec toSpec(long edgeCount, long seed) {
        return new DatasetSpec(edgeCount, seed, Objects.requireNonNullElse(idFormat, mix.getDefaultIdFormat()), mix);
    }
}
