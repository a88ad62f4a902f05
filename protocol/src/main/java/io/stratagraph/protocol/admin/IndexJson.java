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
 *
 * <p>It has fields instead of record components, because a request may omit no argument of a constructor.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
final class IndexJson {
    public @Nullable ElementType element;
    public @Nullable String label;
    public @Nullable String property;
    public @Nullable IndexType type;
    public @Nullable List<String> properties;
    public @Nullable List<IndexType> types;
    public boolean unique;

    @JsonSerialize(converter = Encoder.class)
    @JsonDeserialize(converter = Decoder.class)
    interface MixIn {}

    static IndexJson of(SchemaSpec.Index index) {
        IndexScope scope = index.scope();
        IndexJson json = new IndexJson();
        json.element = scope.element() == ElementType.VERTEX ? null : scope.element();
        json.label = scope.label();
        json.unique = index.unique();
        if (scope.isComposite()) {
            json.properties = scope.properties();
            json.types = index.types();
        } else {
            json.property = scope.properties().getFirst();
            json.type = index.types().getFirst();
        }
        return json;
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
                            Objects.requireNonNull(json.label, "An index lacks 'label'"),
                            listComponents(json.property, json.properties)),
                    listComponents(json.type, json.types),
                    json.unique);
        }

        private static <T> List<T> listComponents(@Nullable T single, @Nullable List<T> several) {
            return several != null ? List.copyOf(several) : single != null ? List.of(single) : List.of();
        }
    }
}
