package io.stratagraph.front.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.protocol.feed.CommitHistory;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.protocol.feed.FeedRecord;
import io.stratagraph.protocol.transaction.CommitOrigin;
import io.stratagraph.protocol.transaction.PrepareRecord;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ChangeLinesTest {
    private static final ElementId VERTEX = ElementId.of("c-1");

    @Test
    void formatsOneLinePerTransaction() throws IOException {
        assertThat(formatWrite(PropertyValue.of("flagged")))
                .isEqualTo(
                        "{\"cursor\":\"0000000000000005800000000000000a0000000000000007\",\"transaction\":\"000000000000000a\","
                                + "\"commit_time\":\"1970-01-01T00:00:01.000Z\",\"user\":\"ops\",\"changes\":[{\"op\":\"update\",\"element\":\"vertex\","
                                + "\"id\":\"c-1\",\"label\":\"card\",\"properties\":{\"key\":\"flagged\"},\"removed_properties\":[]}]}\n");
    }

    @Test
    void aCursorSortsByVersionAcrossEpochs() {
        FeedCursor earlier = new FeedCursor(8, new Version(5, -1));

        assertThat(earlier.toString()).isLessThan(new FeedCursor(7, new Version(5, 1)).toString());
        assertThat(FeedCursor.parse(earlier.toString())).isEqualTo(earlier);
    }

    @SuppressWarnings("JavaUtilDate") // Drivers send it.
    static Stream<Arguments> listValues() {
        return Stream.of(
                Arguments.of((byte) -3, "-3"),
                Arguments.of(Long.MIN_VALUE, "-9223372036854775808"),
                Arguments.of(0.1f, "0.1"),
                Arguments.of(Double.NaN, "\"NaN\""),
                Arguments.of(Float.NEGATIVE_INFINITY, "\"-Infinity\""),
                Arguments.of(BigInteger.TEN.pow(20), "100000000000000000000"),
                Arguments.of(new BigDecimal("1.50"), "1.50"),
                Arguments.of("a\nü", "\"a\\n\\u00FC\""),
                Arguments.of('x', "\"x\""),
                Arguments.of(new UUID(0, 1), "\"00000000-0000-0000-0000-000000000001\""),
                Arguments.of(new Date(5), "\"1970-01-01T00:00:00.005Z\""),
                Arguments.of(OffsetDateTime.parse("2027-01-10T02:10+01:00"), "\"2027-01-10T02:10:00+01:00\""),
                Arguments.of(Duration.ofSeconds(90), "\"PT1M30S\""),
                Arguments.of(ByteBuffer.wrap(new byte[] {1, 2, 3}), "\"AQID\""),
                Arguments.of(Arrays.asList(Set.of(true), null), "[[true],null]"),
                Arguments.of(Map.of(ByteBuffer.wrap(new byte[] {1, 2, 3}), 1), "{\"AQID\":1}"),
                Arguments.of(Map.of(new Date(5), 1), "{\"1970-01-01T00:00:00.005Z\":1}"),
                Arguments.of(Map.of(List.of("a, b"), 1), "[[[\"a, b\"],1]]"),
                Arguments.of(Map.of(1, Map.of()), "{\"1\":{}}"));
    }

    @ParameterizedTest
    @MethodSource("listValues")
    void formatsEveryTypeOfValue(Object value, String expectedJson) throws IOException {
        assertThat(formatWrite(PropertyValue.of(value)))
                .contains("\"properties\":{\"key\":" + expectedJson + "},\"removed");
    }

    @Test
    void keepsBothOfTwoKeysWithOneText() throws IOException {
        assertThat(formatWrite(PropertyValue.of(Map.of(1, "number", "1", "text"))))
                .contains("[1,\"number\"]", "[\"1\",\"text\"]");
    }

    @Test
    void tellsSeveralValuesFromOneList() throws IOException {
        assertThat(formatWrite(PropertyValue.of(1), new PropertyValue(2, null, Map.of("source", "app"))))
                .contains("\"properties\":{\"key\":[1,2]},\"meta_properties\":{\"key\":[{},{\"source\":\"app\"}]}");
    }

    @ParameterizedTest
    @CsvSource({
        "limit=1001, 4, 1000",
        "limit=1000, 1, 1000",
        "limit=600, 1, 600",
        "limit=1001&since=1970-01-01T00:00:00.5Z, 1, 501"
    })
    void slicesGiveTheLinesAndTheCursorOfTheWholePage(String queryString, int expectedSliceCount, int expectedLineCount)
            throws IOException {
        FeedMerger.Page page = createPage(LongStream.rangeClosed(1, 1000)
                .mapToObj(index -> createTransaction(new Version(5, index), index, PropertyValue.of(index)))
                .toList());
        ChangeLines lines = new ChangeLines(ChangesQuery.parse(queryString));
        ChangeLines.Slice expected = lines.formatSlice(page, CommitHistory.EMPTY);
        List<ChangeLines.Slice> slices = new ArrayList<>();
        for (FeedMerger.Page part : lines.dividePage(page)) {
            slices.add(lines.formatSlice(part, CommitHistory.EMPTY));
        }

        assertThat(slices).hasSize(expectedSliceCount);
        assertThat(lines.addSlices(slices)).isEqualTo(expected.cursor());
        assertThat(lines.toByteArray()).isEqualTo(expected.bytes());
        assertThat(lines.getLineCount()).isEqualTo(expectedLineCount);
    }

    private static String formatWrite(PropertyValue... values) throws IOException {
        FeedMerger.Page page = createPage(List.of(createTransaction(new Version(5, 10), 1000, values)));
        return new String(
                new ChangeLines(ChangesQuery.parse(""))
                        .formatSlice(page, CommitHistory.EMPTY)
                        .bytes(),
                StandardCharsets.US_ASCII);
    }

    private static FeedMerger.Page createPage(List<FeedMerger.Transaction> transactions) {
        FeedCursor cursor = new FeedCursor(7, Version.getLastAt(6));
        return new FeedMerger.Page(transactions, cursor, cursor);
    }

    private static FeedMerger.Transaction createTransaction(
            Version version, long epochMillis, PropertyValue... values) {
        List<Mutation> mutations = List.of(new Mutation.SetProperty(VERTEX, "key", List.of(values)));
        FeedRecord record = new FeedRecord(
                version,
                1,
                List.of(
                        PrepareRecord.MUTATIONS_CODEC.toBytes(mutations),
                        new CommitOrigin("ops", epochMillis, Map.of(VERTEX, "card")).encodeForShare(mutations, 1)));
        return new FeedMerger.Transaction(version, List.of(record));
    }
}
