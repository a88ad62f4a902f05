package io.stratagraph.storage.graph;

import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;

/** A mutation of a transaction that has committed with {@code version}, and that the graph has not applied yet. */
public record UnappliedWrite(Version version, Mutation mutation) {}
