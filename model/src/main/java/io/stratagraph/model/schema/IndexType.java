package io.stratagraph.model.schema;

/** The type of the values in an index. */
public enum IndexType {
    STRING,
    LONG,
    DOUBLE,
    BOOLEAN,
    DATETIME,
    IP,
    TEXT
}
