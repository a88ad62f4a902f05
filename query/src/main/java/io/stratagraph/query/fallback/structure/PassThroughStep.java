package io.stratagraph.query.fallback.structure;

/** A step that the server inserts, and that drops no traverser that the next step would use. */
public interface PassThroughStep {}
