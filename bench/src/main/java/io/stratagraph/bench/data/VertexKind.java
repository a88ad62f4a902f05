package io.stratagraph.bench.data;

/** The vertex labels. Cards, devices and addresses are the identifiers to which accounts link. */
public enum VertexKind {
    ACCOUNT("account", "paid"),
    CARD("card", "uses_card"),
    DEVICE("device", "uses_device"),
    ADDRESS("address", "ships_to");

    private final String label;
    private final String incomingEdgeLabel;

    VertexKind(String label, String incomingEdgeLabel) {
        this.label = label;
        this.incomingEdgeLabel = incomingEdgeLabel;
    }

    public String getLabel() {
        return label;
    }

    /** Returns the label of the edges from an account to a vertex of this kind. */
    public String getIncomingEdgeLabel() {
        return incomingEdgeLabel;
    }
}
