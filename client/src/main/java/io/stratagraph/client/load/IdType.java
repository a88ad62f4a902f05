package io.stratagraph.client.load;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import org.jspecify.annotations.Nullable;

/** What the text of an id column stands for. Neptune's format has only strings. */
enum IdType {
    STRING("String"),
    LONG("Long"),
    /** The id that a cluster generated for an edge. */
    GENERATED("Generated");

    private final String typeName;

    IdType(String typeName) {
        this.typeName = typeName;
    }

    static IdType of(ElementId id) {
        return id.isString() ? STRING : LONG;
    }

    /** A blank field, which is null, stands for a string. */
    static IdType parseName(@Nullable String field) {
        for (IdType type : values()) {
            if (field == null || type.typeName.equalsIgnoreCase(field)) {
                return type;
            }
        }
        throw StratagraphException.invalidRequest(
                "the id type \"%s\" is not String, Long or Generated".formatted(field));
    }

    String getName() {
        return typeName;
    }

    ElementId parseId(String columnName, String text) {
        if (this == STRING) {
            return ElementId.of(text);
        }
        if (this == LONG && ColumnType.LONG.tryParse(text) instanceof Long number) {
            return ElementId.of(number);
        }
        throw StratagraphException.invalidRequest(
                "the %s field \"%s\" cannot have the type %s".formatted(columnName, text, typeName));
    }
}
