package io.stratagraph.model.schema;

/** Keeps the edges of {@code label} sorted by {@code property} at both ends. A label has at most one. */
public record EdgeOrder(String label, String property) {}
