package io.stratagraph.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a {@link SchemaSpec.Index}, with the keys of a schema file. Release 0.3.0 reads an index on one property of vertices, and
 * refuses the further keys of any other.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record IndexJson(
        @Nullable ElementType element,
        String label,
        @Nullable String property,
        @Nullable IndexType type,
        @Nullable List<String> properties,
        @Nullable List<IndexType> types,
        boolean unique) {
    @JsonSerialize(converter = Encoder.class)
    @JsonDeserialize(converter = Decoder.class)
    interface MixIn {}

    static IndexJson of(SchemaSpec.Index index) {
        IndexScope scope = index.scope();
        ElementType element = scope.element() == ElementType.VERTEX ? null : scope.element();
        return scope.isComposite()
                ? new IndexJson(element, scope.label(), null, null, scope.properties(), index.types(), index.unique())
                : new IndexJson(
                        element,
                        scope.label(),
                        scope.properties().getFirst(),
                        index.types().getFirst(),
                        null,
                        null,
                        index.unique());
    }

    static final class Encoder extends StdConverter<SchemaSpec.Index, IndexJson> {
        @Override
        public IndexJson convert(SchemaSpec.Index index) {
            return of(index);
        }
    }

    static final class Decoder extends StdConverter<IndexJson, SchemaSpec.Index> {
        @Override
        public SchemaSpec.Index convert(IndexJson json) {
            return new SchemaSpec.Index(
                    new IndexScope(
                            Objects.requireNonNullElse(json.element, ElementType.VERTEX),
                            json.label,
                            listComponents(json.property, json.properties)),
                    listComponents(json.type, json.types),
                    json.unique);
        }

        private static <T> List<T> listComponents(@Nullable T single, @Nullable List<T> several) {
            return several != null ? List.copyOf(several) : single != null ? List.of(single) : List.of();
        }
    }
}
