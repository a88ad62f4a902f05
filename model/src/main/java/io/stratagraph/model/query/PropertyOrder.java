package io.stratagraph.model.query;

/** An {@code order().by(key, direction)}. As in Gremlin, it drops the elements that lack {@code key}. */
public record PropertyOrder(String key, boolean descending) {}
