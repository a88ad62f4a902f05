package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.WriteBatch;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Pins the bytes of docs/formats.md. A changed or removed line needs a new {@link StoredMetadata#FORMAT_VERSION}. An added line
 * needs that or a new feature version, because an earlier release would open the store and not maintain the new key.
 */
class StoredFormatTest {
    private static final HexFormat HEX = HexFormat.of();

    private final StoreFixture fixture = new StoreFixture(1, 0);

    @Test
    void storesEachKindOfKeyInVersionOneFormat() {
        ElementId account = ElementId.of(1);
        EdgeRecord edge = new EdgeRecord(
                new EdgeKey(account, "p", ElementId.of("b"), ElementId.of(9), true), Map.of("t", 5L, "a", true));
        fixture.setSchema(List.of(), List.of(new EdgeOrder("p", "t")));
        fixture.commit(
                3,
                new Mutation.CreateVertex(new VertexRecord(account, "v", Map.of("a", List.of(PropertyValue.of("x"))))),
                new Mutation.SetProperty(account, "t", List.of(PropertyValue.of(7))),
                new Mutation.AddEdge(Direction.OUT, edge),
                new Mutation.AddEdge(Direction.IN, edge),
                new Mutation.PutClaim(ClaimKey.forIdempotencyKey("k"), new byte[] {1}, 8));
        fixture.writeBack();

        StringBuilder dump = new StringBuilder();
        try (KeyValueIterator entries = fixture.disk.scan(new byte[] {0}, new byte[] {-1})) {
            while (entries.next()) {
                dump.append(HEX.formatHex(entries.getKey()) + "=" + HEX.formatHex(entries.getValue()) + "\n");
            }
        }
        assertThat(dump.toString()).isEqualTo("""
                07ff000000000000=010000000000000003
                07ff000000000001=01010170017400
                07ff00000000000200000001=0176
                07ff00000000000200000002=0161
                07ff00000000000200000003=0174
                07ff00000000000200000004=0170
                07ff00000000000401=01
                07ff0000000000040101=01
                07ff00000000000402=01
                07ff0000000000040204=01
                07ff000000000005=07ff02ffffffffffffffffffffffff
                07ff01100b05e50201=01020a01000501780309000000000000000300000000000000010100020e
                07ff02100b05e502010401037efa0a0162020901=0201
                07ff03fb9b64050a01620401037efa0201020901=0201
                07ff04100b05e50201040a016201037efa=
                07ff05904dea2c0302016b=0801
                07ff06000000000000000802016b=
                07ff07c79ab7f901100b05e50201=
                """);
    }

    @Test
    void refusesAnotherFormatVersion() {
        fixture.disk.write(new WriteBatch().put(HEX.parseHex("07ff000000000000"), new byte[] {2}));

        assertThatThrownBy(fixture::openWithoutWriteBack).hasMessageContaining("formatVersion=2");
    }
}
