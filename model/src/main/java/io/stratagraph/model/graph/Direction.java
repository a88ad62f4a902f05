package io.stratagraph.model.graph;

/** Which half of an edge: the one at its source ({@code OUT}) or the one at its target ({@code IN}). */
public enum Direction {
    OUT,
    IN;

    public Direction getOpposite() {
        return this == OUT ? IN : OUT;
    }
}
