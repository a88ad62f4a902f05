package io.stratagraph.client.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.client.files.LocalLocation;
import io.stratagraph.client.load.BulkLoader.BadRow;
import io.stratagraph.client.load.CsvOptions.Cardinality;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadResult;
import io.stratagraph.protocol.load.LoadRow;
import io.stratagraph.protocol.load.LoadRow.Property;
import io.stratagraph.protocol.load.LoadRow.VertexRow;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvLoaderTest {
    private static final String PLAIN = "~id,~label,name:String,age:Int\nv1,person,Zoë,29\nv2,person,,3\n";
    private static final List<LoadRow> PLAIN_ROWS = List.of(
            new VertexRow(ElementId.of("v1"), "person", List.of(createSet("name", "Zoë"), createSet("age", 29))),
            new VertexRow(ElementId.of("v2"), "person", List.of(createSet("age", 3))));

    @TempDir
    private Path directory;

    private final List<LoadRow> loadedRows = new ArrayList<>();
    private final List<String> notices = new ArrayList<>();
    private final StringWriter errorOutput = new StringWriter();
    private CsvOptions options = new CsvOptions(UTF_8, false, Cardinality.SET, false, false, ColumnNames.NONE);
    private Consumer<LoadBatch> validator = _ -> {};

    @ParameterizedTest
    @ValueSource(
            strings = {
                PLAIN,
                ":ID,:LABEL,name:String,age:Int\nv1,person,Zoë,29\nv2,person,,3\n",
                "\":ID\";\":LABEL\";\"name\";age:Int\nv1;person;Zoë;29\n:ID;:LABEL;name;age:Int\nv2;person;;3\n",
                "~id,~label,name,age:Int\nv1,person,Zoë,29\n\uFEFF~ID, ~label,name:String,age:int\nv2,person,,3\n",
                "\"~id\",\"~label\",\"name\",\"age:Int\"\nv1,person,Zoë,29\n\uFEFF\"~id\",\"~label\",\"name\",\"age:Int\"\nv2,person,,3",
                "~id,~label,name(set),age:Int,,\nv1,person;,Zoë,29\nv2,person;person,,3,\n",
                "\uFEFF~id,~label,name:String,age:Int\r\nv1,person,Zoë,29\r\nv2,person,,3",
                "~id,~label,name:String,age:Int\rv1,person,Zoë,29\rv2,person,,3\r",
                "sep=;\n~id;~label;name:String;age:Int\nv1;person;Zoë;29\nv2;person;;3\n",
                "~ID\t~Label\tname:STRING\tage:int\nv1\tperson\tZoë\t29\nv2\tperson\t\t3\n",
                "People, \"2024\n\n~id,~label,name,age:Int(set)\n\nv1,person,Zoë,29\n,,,\n  \nv2,person,,3\n\n",
                "~id, ~label, name:String, age:Int,\nv1, person, \"Zoë\" , 29,\nv2, person, , 3,\n",
                "\"~id\",\"~label\",\"name\",\"age:Int\"\n\"v1\",\"person\",\"Zoë\",\"29\"\n\"v2\",\"person\",\"\",\"3\"\n",
                "~id,~label,name,age:Int\nv1,person,Zoë,29\n~id,~label,name,age:Int\nv2,person,,3\n"
            })
    void readsEverySpellingAsTheSameGraph(String text) throws Exception {
        assertThat(loadFiles(text.getBytes(UTF_8)).badRows()).isEmpty();
        assertThat(loadedRows).isEqualTo(PLAIN_ROWS);
    }

    @Test
    void readsTheVerticesAndEdgesOfOpenCypherFiles() throws Exception {
        loadFiles(
                ":TYPE,:START_ID,:END_ID,:ID,cents:Int\npaid,v1,v2,e1,5\n".getBytes(UTF_8),
                ":LABEL,name:ID\nperson,v1\n".getBytes(UTF_8));

        EdgeKey key = new EdgeKey(ElementId.of("v1"), "paid", ElementId.of("v2"), ElementId.of("e1"), true);
        assertThat(loadedRows)
                .containsExactly(
                        new VertexRow(ElementId.of("v1"), "person", List.of(new Property("name", List.of("v1"), true))),
                        new LoadRow.EdgeRow(new EdgeRecord(key, Map.of("cents", 5))));
    }

    @Test
    void readsAnOpenCypherNameInAGremlinFileAsAValue() throws Exception {
        loadFiles("~id,kind\nv1,:ID\n".getBytes(UTF_8));

        assertThat(loadedRows)
                .containsExactly(new VertexRow(ElementId.of("v1"), null, List.of(createSet("kind", ":ID"))));
    }

    static Stream<Arguments> listUnsupportedFiles() {
        return Stream.of(
                Arguments.of(":ID(person),:LABEL\n1,person\n", "has an id space"),
                Arguments.of(":ID,:START_ID(person),:END_ID(shop)\ne1,1,1\n", "has an id space"),
                Arguments.of(":START_ID,:END_ID,:TYPE\n1,2,paid\n", "the header has no :ID column"),
                Arguments.of(":ID,:LABEL\n1,person\n:ID,:START_ID,:END_ID\n", "a header that differs"),
                Arguments.of("PAR1\025\004\025\300\001", "Parquet format, which is not supported"));
    }

    @ParameterizedTest
    @MethodSource("listUnsupportedFiles")
    void namesWhatItDoesNotSupport(String content, String expectedMessage) {
        assertThatThrownBy(() -> loadFiles(content.getBytes(ISO_8859_1))).hasMessageContaining(expectedMessage);
    }

    @Test
    void readsGzipAndUtf16() throws Exception {
        loadFiles(compressBytes(PLAIN.getBytes(UTF_16)));
        assertThat(loadedRows).isEqualTo(PLAIN_ROWS);
    }

    @Test
    void readsBzip2() throws Exception {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new BZip2CompressorOutputStream(compressed)) {
            output.write(PLAIN.getBytes(UTF_8));
        }
        loadFiles(compressed.toByteArray());
        assertThat(loadedRows).isEqualTo(PLAIN_ROWS);
    }

    @Test
    void loadsFilesOfAnyNameBelowADirectoryAndNamesTheSkippedOnes() throws Exception {
        Path nodes = Files.createDirectory(directory.resolve("nodes"));
        Files.writeString(nodes.resolve("part-00000"), PLAIN);
        Files.writeString(nodes.resolve("part-00001.csv"), "");
        Files.writeString(nodes.resolve(".part-00000.swp"), PLAIN);
        Files.writeString(directory.resolve("README"), "An export");
        loadFiles();
        assertThat(loadedRows).isEqualTo(PLAIN_ROWS);
        assertThat(notices)
                .satisfiesExactly(
                        notice -> assertThat(notice).contains("Skipping", "README:1: no header"),
                        notice -> assertThat(notice).contains("Skipping", "part-00001.csv"));
    }

    static Stream<Arguments> listDamagedFiles() throws IOException {
        return Stream.of(
                Arguments.of("latin", PLAIN.getBytes(ISO_8859_1)),
                Arguments.of("truncated.gz", Arrays.copyOf(compressBytes(PLAIN.getBytes(UTF_8)), 12)),
                Arguments.of("misspelled.txt", "~id,age:Integer\nv,1\n".getBytes(UTF_8)),
                Arguments.of("part-00001", "v3,person,Ann,4\n".getBytes(UTF_8)));
    }

    @ParameterizedTest
    @MethodSource("listDamagedFiles")
    void refusesADirectoryWithADamagedDataFileOfAnyName(String name, byte[] content) throws IOException {
        Files.writeString(directory.resolve("part-00002"), PLAIN);
        Files.write(directory.resolve(name), content);

        assertThatThrownBy(this::loadFiles).isInstanceOf(CommandException.class).hasMessageContaining(name + ":1: ");
        assertThat(loadedRows).isEmpty();
    }

    @Test
    void skipsDocumentsAndImagesOfADirectory() throws Exception {
        Files.writeString(directory.resolve("columns.md"), "| ~id | The key: a number, or a name |\n");
        Files.write(directory.resolve("model.png"), new byte[] {(byte) 0x89, 'P', 'N', 'G'});

        loadFiles(PLAIN.getBytes(UTF_8));
        assertThat(loadedRows).isEqualTo(PLAIN_ROWS);
    }

    @Test
    void readsEveryGzipMemberOrFails() throws Exception {
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        members.write(compressBytes("~id\na\n".getBytes(UTF_8)));
        int firstLength = members.size();
        members.write(compressBytes("b\n".getBytes(UTF_8)));
        byte[] file = members.toByteArray();

        assertThat(loadFiles(file).vertexRowCount()).isEqualTo(2);
        for (int length = firstLength + 1; length < file.length; length++) {
            byte[] truncated = Arrays.copyOf(file, length);
            assertThatThrownBy(() -> loadFiles(truncated), "length=%d", length).hasMessageContaining("cannot be read");
        }
        file[firstLength] = 0;
        assertThatThrownBy(() -> loadFiles(file)).hasMessageContaining("cannot be read");
    }

    @Test
    void keepsEmptyStringsUnderAQuotedHeaderOnRequest() throws Exception {
        options = new CsvOptions(UTF_8, true, Cardinality.SET, false, false, ColumnNames.NONE);
        loadFiles("\"~id\",\"a\",\"b\"\n\"v\",\"\",\n".getBytes(UTF_8));
        assertThat(((VertexRow) loadedRows.getFirst()).properties()).containsExactly(createSet("a", ""));
    }

    @Test
    void warnsThatPropertyNamesOfAnUpperCaseHeaderKeepTheirCase() throws Exception {
        loadFiles("~ID,NAME:STRING\nv,a\n".getBytes(UTF_8));
        assertThat(notices).singleElement().asString().endsWith("keep their letter case: [NAME]");
    }

    @Test
    void readsOtherSpellingsThatHaveOneMeaning() throws Exception {
        loadFiles("~id,a:Int,b:Date,c:Double[]\nv,41.0,2024/01/02 08:30,−１．５;inf\n".getBytes(UTF_8));
        assertThat(((VertexRow) loadedRows.getFirst()).properties())
                .containsExactly(
                        createSet("a", 41),
                        createSet("b", OffsetDateTime.parse("2024-01-02T08:30Z")),
                        createSet("c", -1.5, Double.POSITIVE_INFINITY));
    }

    @Test
    void printsABadValueWithoutItsControlCharacters() throws Exception {
        loadFiles("~id,a:Int\nv,\"1\n\033[2J\"\n".getBytes(UTF_8));
        assertThat(errorOutput.toString()).hasLineCount(1).contains("\"1\\u000A\\u001B[2J\"");
    }

    @Test
    void readsAllTypesAndCardinalities() throws Exception {
        loadFiles("""
                ~id,a:Bool,b:Byte,c:Short,d:Long(single),e:Float,f:Double[],g:Date[],h\\:i:String[],j,k
                v,TRUE,-128,7,9000000000,1.5,NaN;-Infinity;1e3,2024-01-31;2024-01-31T08:30+02:00,"x\\;y; z","","a,""b""\nc"
                """.getBytes(UTF_8));
        assertThat(((VertexRow) loadedRows.getFirst()).properties())
                .containsExactly(
                        createSet("a", true),
                        createSet("b", (byte) -128),
                        createSet("c", (short) 7),
                        new Property("d", List.of(9_000_000_000L), true),
                        createSet("e", 1.5f),
                        createSet("f", Double.NaN, Double.NEGATIVE_INFINITY, 1000.0),
                        createSet(
                                "g",
                                OffsetDateTime.parse("2024-01-31T00:00Z"),
                                OffsetDateTime.parse("2024-01-31T06:30Z")),
                        createSet("h:i", "x;y", "z"),
                        createSet("j", ""),
                        createSet("k", "a,\"b\"\nc"));
    }

    @Test
    void loadsVerticesBeforeEdges() throws Exception {
        loadFiles("~id,~from,~to,weight:Double\ne1,v1,v2,0.4\n".getBytes(UTF_8), PLAIN.getBytes(UTF_8));
        EdgeKey key = new EdgeKey(ElementId.of("v1"), "edge", ElementId.of("v2"), ElementId.of("e1"), true);
        assertThat(loadedRows)
                .startsWith(PLAIN_ROWS.getFirst())
                .endsWith(new LoadRow.EdgeRow(new EdgeRecord(key, Map.of("weight", 0.4))));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '\'',
            value = {
                "x:Int    | v,1.000         | expected a 32-bit integer",
                "x:Byte   | v,128           | expected an integer from -128",
                "x:Double | v,\"1,5\"       | with a decimal point",
                "x:Double | v,1d            | with a decimal point",
                "x:Float  | v,1e99          | expected a 32-bit number",
                "x:Bool   | v,yes           | expected true or false",
                "x:Date   | v,01/02/2024    | expected an ISO 8601 date",
                "x:Date   | v,2024-02-30    | expected an ISO 8601 date",
                "x        | v,a,b           | the row has 3 fields, but the header has 2",
                "x:Date   | v,30 Feb 2024   | expected an ISO 8601 date",
                "x:Float  | v,1234567.89    | would round to 1234567.9",
                "x:Double | v,9007199254740993 | pass --round-numbers",
                "x:Int    | v               | the field for column \"x:Int\" is missing",
                "~label   | Total,          | a spreadsheet",
                "x        | 4.11111E+15,a   | a spreadsheet rounded",
                "x        | 4.11111e+15,a   | a spreadsheet rounded",
                "x        | 4.11111111111111E+015,a | a spreadsheet rounded",
                "x        | 4.1111111E15,a  | a spreadsheet rounded",
                "x:Int    | Total,30        | totals",
                "x:Int    | Grand Total,30  | totals",
                "x        | ,a              | the ~id field is blank",
                "~label   | v,a;b           | keep one, put the others into a column such as labels:String[]",
                "~label   | v,a;b           | has several labels"
            })
    void reportsBadRowWithFileLineAndCause(String column, String row, String expectedCause) throws Exception {
        List<BadRow> badRows = loadFiles(
                        "Title\n~id,%s\n\n%s\nw,\n".formatted(column, row).getBytes(UTF_8))
                .badRows();
        assertThat(badRows).hasSize(1);
        assertThat(badRows.getFirst().location()).endsWith("0.csv:4");
        assertThat(badRows.getFirst().cause()).contains(expectedCause);
        assertThat(loadedRows).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "id,name                | no header with the column ~id",
                "~label,name            | no ~id column",
                "~id,~from              | no ~to column",
                "~id,~id                | two ~id columns",
                "~id,~name              | is not one of",
                "~id,~fromLabels        | no ~from column",
                "~id,tags[]:String      | in this order",
                "~id,x(single):Int      | in this order",
                "~id,x(list)            | must be single or set",
                "~id,x(singel)          | append :String",
                "~id,age (Int)          | append :String",
                "~id,age[Int]           | append :String",
                "~id,name;age           | append :String",
                "~id,name:              | expected name:type",
                "~id,:LABEL             | expected name:type",
                "~id,a:b:Int            | a colon in the name",
                "~id,\u200B~label       | invisible character U+200B",
                "~id,name\u00A0,x       | invisible character U+00A0",
                "~id,x:Integer          | the type must be",
                "~id,x:Int(list)        | must be single or set",
                "~id,x:Int(single)[]    | cannot have the cardinality single",
                "~id,~from,~to,x:Int[]  | an edge property has one value"
            })
    void refusesBadHeaderBeforeLoadingAnything(String header, String expectedCause) {
        assertThatThrownBy(() -> loadFiles(PLAIN.getBytes(UTF_8), header.getBytes(UTF_8)))
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("1.csv:1: ", expectedCause);
        assertThat(loadedRows).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "~id,city,name",
                "city,~ID,name",
                "~id,name,city:Int",
                "~id,name",
                "~id,~from,~to",
                "~id;city;name",
                "\uFEFF~id,city,name",
                "\"~id\",\"city\",\"name\",",
                "~label,name,city"
            })
    void loadsNothingFromBelowADifferentHeader(String header) {
        assertThatThrownBy(() -> loadFiles(
                        "~id,name,city\n%s\nb,Rome,Bo\n".formatted(header).getBytes(UTF_8)))
                .hasMessageContaining("0.csv:2: the row is a header that differs from the one in line 1");
        assertThat(loadedRows).isEmpty();
    }

    @Test
    void loadsValuesThatResembleSystemColumns() throws Exception {
        loadFiles("~id,a,b,c\nv,\"~id\",~ida,\"x,~to,y\"\n".getBytes(UTF_8));
        assertThat(((VertexRow) loadedRows.getFirst()).properties())
                .containsExactly(createSet("a", "~id"), createSet("b", "~ida"), createSet("c", "x,~to,y"));
    }

    @Test
    void readsArraysAndCardinalitiesWithoutAType() throws Exception {
        loadFiles("~id,tags[],name(single),amount (EUR),mass(kg):Int,a\\:b\nv,x;y,Ann,1,2,3\n".getBytes(UTF_8));
        assertThat(((VertexRow) loadedRows.getFirst()).properties())
                .containsExactly(
                        createSet("tags", "x", "y"),
                        new Property("name", List.of("Ann"), true),
                        createSet("amount (EUR)", "1"),
                        createSet("mass(kg)", 2),
                        createSet("a:b", "3"));
    }

    @Test
    void readsTheLabelsOfNeptuneExport() throws Exception {
        loadFiles(
                "~id,~label\n\"a\",\"Temp\\;Holidays\"\n".getBytes(UTF_8),
                "~id,~label,~from,~to,~fromLabels,~toLabels\n\"e\",\"x;y\",\"a\",\"b\",\"Temp\\;Holidays\",\"p;q\"\n"
                        .getBytes(UTF_8));
        EdgeKey key = new EdgeKey(ElementId.of("a"), "x;y", ElementId.of("b"), ElementId.of("e"), true);
        assertThat(loadedRows)
                .containsExactly(
                        new VertexRow(ElementId.of("a"), "Temp;Holidays", List.of()),
                        new LoadRow.EdgeRow(new EdgeRecord(key, Map.of())));
    }

    @Test
    void appliesTheDefaultCardinalityAndRoundsOnRequest() throws Exception {
        options = new CsvOptions(UTF_8, false, Cardinality.SINGLE, false, true, ColumnNames.NONE);
        loadFiles("~id,a:Float,b[],c(set)\nv,16777217,x;y,z\n".getBytes(UTF_8));
        assertThat(((VertexRow) loadedRows.getFirst()).properties())
                .containsExactly(
                        new Property("a", List.of(16_777_216f), true), createSet("b", "x", "y"), createSet("c", "z"));
    }

    @Test
    void addsToASetOnlyInAColumnThatAsksForOne() throws Exception {
        options = CsvOptions.DEFAULT;
        loadFiles("~id,a:Int,a:String,b[],c(set)\nv,1,,x,z\n".getBytes(UTF_8));
        assertThat(((VertexRow) loadedRows.getFirst()).properties())
                .containsExactly(new Property("a", List.of(1), true), createSet("b", "x"), createSet("c", "z"));
    }

    @Test
    void warnsOfASystemColumnWithoutItsTilde() throws Exception {
        loadFiles("~id,Label\nv,person\n".getBytes(UTF_8));
        assertThat(notices).singleElement().asString().contains("no ~label column");
    }

    @Test
    void refusesUnreadableFiles() {
        assertThatThrownBy(() -> loadFiles(PLAIN.getBytes(ISO_8859_1))).hasMessageContaining("--encoding");
        assertThatThrownBy(() -> loadFiles(new byte[] {'P', 'K', 3, 4, 20, 0})).hasMessageContaining("workbook");
        assertThatThrownBy(() -> loadFiles("~id,x\na,b\nv,\"open\nw,y\n".getBytes(UTF_8)))
                .hasMessageContaining("0.csv:3: the row is not valid CSV");
        assertThatThrownBy(() -> loadFiles(Arrays.copyOf(compressBytes(PLAIN.getBytes(UTF_8)), 50)))
                .hasMessageContaining("cannot be read");
    }

    @Test
    void isolatesTheRowsThatTheServerRefuses() throws Exception {
        validator = batch -> {
            if (batch.rows().stream()
                    .anyMatch(row -> ((VertexRow) row).id().toString().endsWith("77"))) {
                throw StratagraphException.constraintViolation("The value is taken");
            }
        };
        BulkLoader.Summary summary = loadFiles(createNumberedRows(200));
        assertThat(summary.badRows().stream().map(row -> row.location().replaceAll(".*:", "")))
                .containsExactly("79", "179");
        assertThat(loadedRows).hasSize(198).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "key,kind,name,age:Int\nv1,person,Zoë,29\nv2,,,3\n",
                "People by key\n\"KEY\";Kind;name;age:Int\nv1;person;Zoë;29\nkey;kind;name;age:Int\nv2;person;;3\n",
                PLAIN
            })
    void readsPlainColumnNames(String text) throws Exception {
        useColumnNames(Map.of("~id", "key", "~label", "kind"));
        assertThat(loadFiles(text.getBytes(UTF_8)).badRows()).isEmpty();
        assertThat(loadedRows).isEqualTo(PLAIN_ROWS);
    }

    @Test
    void reportsAPlainHeaderInAnotherLetterCase() throws Exception {
        useColumnNames(Map.of("~id", "key"));
        loadFiles("KEY,NAME\nv1,Ann\n".getBytes(UTF_8));
        assertThat(notices)
                .singleElement()
                .asString()
                .endsWith("KEY is read as key, but property names keep their letter case: [NAME]");
    }

    @Test
    void namesTheMissingPlainColumn() {
        useColumnNames(Map.of("~id", "key", "~label", "kind"));
        assertThatThrownBy(() -> loadFiles("number,kind\nv1,person\n".getBytes(UTF_8)))
                .hasMessageContaining("the header has no key column");
    }

    @Test
    void refusesAPlainColumnThatNoFileHas() {
        useColumnNames(Map.of("~id", "key", "~from", "source", "~to", "target"));
        assertThatThrownBy(() -> loadFiles("key,buyer,seller\np1,a,b\n".getBytes(UTF_8)))
                .hasMessage("No file has the column \"source\" that --from-column names");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "key | key,phone,name,city",
                "key | phone,KEY,zip,city",
                "id | id,a,b,c",
                "id | name,id,b,c",
                "id | id:String,a,b,c",
                "id | number,name,email,country",
                "account_id | card_id,number,brand,owner",
                "key | cardId,number,brand,owner"
            })
    void stopsAtAPlainHeaderWithOtherColumns(String idName, String secondHeader) {
        useColumnNames(Map.of("~id", idName));
        String csv = "%s,name,email,country\na1,Ann,a@example.test,FR\n%s\na2,1,2,3\n".formatted(idName, secondHeader);
        assertThatThrownBy(() -> loadFiles(csv.getBytes(UTF_8))).hasMessageContaining("0.csv:3: the row is a header");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "account | acme,account,10",
                "user | bob,2026-01-31,user",
                "id | ann,Ann,ID",
                "email | ann@example.test,Ann,email",
                "key | ann,Ann,\"key\""
            })
    void loadsAValueThatEqualsThePlainNameOfTheIdColumn(String idName, String row) throws Exception {
        useColumnNames(Map.of("~id", idName));
        assertThat(loadFiles((idName + ",name,country\n" + row).getBytes(UTF_8)).vertexRowCount())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "user | 4 | user,role/ann,user/bob,admin/,/cat,user/dan,admin",
                "id | 3 | id,language,city/ann,en,York/budi,id,Bali/cat,en,Bath",
                "id | 2 | id,city,country/ann,Bali,ID/bob,Rome,IT",
                "email | 2 | email,channel,city//a@example.test,sms,Rome//b@example.test,email,Oslo",
                "id | 1 | id,Email,Phone/1001,Email,Phone",
                "id | 3 | id,Email,Phone/ann,Email,/bob,Email,Phone/cat,,",
                "account | 2 | account,type,balance/acme,account,10/bob,person,20",
                "account | 2 | type,account,balance:Int/account,acme,10/person,bob,20",
                "user | 3 | role,user,age/user,ann,31/admin,bob,42/admin,cat,27",
                "email | 2 | email,channel/a@example.test,email/b@example.test,sms",
                "id | 3 | id,name,document/1,Budi,ID/2,Ann,passport/3,Cy,visa",
                "email | 2 | email,contact/a@example.test,email/b@example.test,+4912345",
                "column | 3 | column,type/address1,text/card_id,number/brand,text",
                "handle | 3 | handle,name/ann12,Ann/toko_id,Pia/bob7,Bob",
                "id | 3 | id,name,document/acct_9,Ray,ID/acct_10,Jo,passport/acct_11,Cy,visa",
                "id | 2 | id,name,document/419d7a55-407a-4c1e,Jo,ID/7be01c9f-a3d2-49b0,Cy,visa",
                "id | 3 | name,id,language/Ann,1000,id/Bob,1001,de/Cy,1002,fr",
                "device | 2 | device,name,seen/d0,Device,2024-01-01/d1,Pixel 7,2024-01-02",
                "id | 2 | city,id,country/Bali,ann,ID/Rome,bob,IT",
                "user | 3 | user,role,since/ann,admin,2019/bob,user,2025/cat,guest,2021"
            })
    void loadsValuesThatEqualColumnNames(String idName, int expectedRowCount, String lines) throws Exception {
        useColumnNames(Map.of("~id", idName));
        assertThat(loadFiles(lines.replace('/', '\n').getBytes(UTF_8)).vertexRowCount())
                .isEqualTo(expectedRowCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,city,country",
                ",,\nID,city,country",
                ",,\nid,address1,country",
                "ID,CITY,COUNTRY",
                "id,address1,country",
                "id,2025,2026"
            })
    void stopsAtTheHeaderBelowATitleThatNamesTheIdColumn(String header) {
        useColumnNames(Map.of("~id", "id"));
        String csv = "Accounts,,\nSorted by,id,ascending\n%s\n1001,Rome,IT\n1002,Rome,IT\n".formatted(header);
        assertThatThrownBy(() -> loadFiles(csv.getBytes(UTF_8))).hasMessageContaining("title line");
        assertThat(loadedRows).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Sorted by,id,up/id,address1,city/ann,Via Roma,Rome",
                "Sorted by,id,up/ID,CITY,COUNTRY/ANN,ROME,IT/BOB,OSLO,NO",
                "Sorted by,id,up/id,2025,2026/ann,10,20/bob,30,40",
                "Sorted by,id,up/id,1,2/ann,10,20/bob,30,40",
                "Sorted by,id,up/city,address1,id/Rome,Via Roma 1,ann",
                "id,sorted,up/address1,id,city/Via Roma,ann,Rome",
                "id,sorted,up/name,id,2025/Ann,ann,10"
            })
    void stopsAtTheHeaderBetweenATitleAndIdsOfWords(String lines) {
        useColumnNames(Map.of("~id", "id"));
        assertThatThrownBy(() -> loadFiles(lines.replace('/', '\n').getBytes(UTF_8)))
                .hasMessageContainingAll("0.csv:2: the row is a header", "title line");
        assertThat(loadedRows).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a%d,Rome,7 | 2025,key,2026 | 10,b1,20",
                "a%d,Rome,7 | 1,key,2 | 10,bob,20",
                "ann,Rome%d,7 | region,key,1 | north,bob,20",
                "ann,Rome,%d | region,key,2025 | north,bob,20",
                "ann,Rome,%d | town,KEY,zip | Paris,bob,75001",
                "ann,Rome,%d | address1,key,zip | Via Roma,bob,75001",
                "ann,Rome,%d | home-town,key,zip | Paris,bob,75001",
                "%d,5,7 | 1,key,2 | 10,1001,20"
            })
    void stopsAtALaterHeaderWhoseNamesResembleValues(String rowFormat, String secondHeader, String followingRow) {
        useColumnNames(Map.of("~id", "key"));
        StringBuilder csv = new StringBuilder("key,city,total\n");
        for (int index = 0; index < 30; index++) {
            csv.append(rowFormat.formatted(index)).append('\n');
        }
        csv.append(secondHeader).append('\n').append(followingRow);
        assertThatThrownBy(() -> loadFiles(csv.toString().getBytes(UTF_8)))
                .hasMessageContaining("0.csv:32: the row is a header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"city,id,zip", "CITY,ID,ZIP"})
    void stopsAtALaterHeaderThatMovesAnIdColumnOfTwoLetters(String secondHeader) {
        useColumnNames(Map.of("~id", "id"));
        String csv = "id,name,age\n" + "ann,Ann,30\n".repeat(30) + secondHeader + "\nParis,bob,75001";
        assertThatThrownBy(() -> loadFiles(csv.getBytes(UTF_8))).hasMessageContaining("0.csv:32: the row is a header");
    }

    @Test
    void reportsAnIdThatEqualsTheNameOfTheOnlyColumnUnlessItIsQuoted() throws Exception {
        useColumnNames(Map.of("~id", "user"));
        assertThat(loadFiles("user\nann\nUser\n\"user\"\n".getBytes(UTF_8)).vertexRowCount())
                .isEqualTo(2);
        assertThat(notices).singleElement().asString().contains("0.csv:3: skipping", "quote it");
    }

    @ParameterizedTest
    @ValueSource(strings = {"edges-00002-000.csv.gz", "edges-00002-000.csv", "cards.csv.bz2"})
    void stopsAtAFileThatIsTruncatedToNothing(String name) throws IOException {
        Files.createFile(directory.resolve(name));
        assertThatThrownBy(() -> loadFiles("~id\na\n".getBytes(UTF_8))).hasMessageContaining(name);
    }

    @Test
    void refusesARoundedIdIfTheHeaderIsQuotedToo() throws Exception {
        String csv = "\"~id\",\"city\"\n\"4.11111E+15\",\"Rome\"\n";
        assertThat(loadFiles(csv.getBytes(UTF_8)).badRows()).hasSize(1);
    }

    @Test
    void refusesAnIdOfAnExportThatASpreadsheetRounded() throws Exception {
        Files.writeString(directory.resolve("vertices-00000-000.csv"), "~id,~label\n4.11111E+15,card");
        assertThat(loadFiles().badRows()).hasSize(1);
    }

    @Test
    void loadsRowsWithALabelBeforeThoseWithout() throws Exception {
        loadFiles("~id,score\na,1\n".getBytes(UTF_8), "~id,~label\nb,\na,account\nb,card\n".getBytes(UTF_8));
        assertThat(loadedRows).extracting("label").containsExactly("account", "card", null, null);
    }

    @Test
    void refusesARowWithoutALabelIfTheRowWithItsLabelIsBad() throws Exception {
        BulkLoader.Summary summary = loadFiles(
                "~id,~label,age:Int\na,account,30\nb,account,n/a\n".getBytes(UTF_8),
                "~id,score\na,5\nb,99\n".getBytes(UTF_8));

        assertThat(summary.badRows()).hasSize(2);
        assertThat(loadedRows).extracting("id").containsOnly(ElementId.of("a"));
    }

    @Test
    void boundsTheBytesOfABatchOfManyShortFields() throws Exception {
        validator = batch -> assertThat(batch.toBytes().length).isLessThan(2 << 20);
        String header = IntStream.range(0, 500)
                .mapToObj(index -> "a_feature_with_a_long_name_".repeat(4) + index)
                .collect(Collectors.joining(",", "~id,", "\n"));
        assertThat(loadFiles((header + ("v" + ",1".repeat(500) + "\n").repeat(64)).getBytes(UTF_8))
                        .vertexRowCount())
                .isEqualTo(64);
    }

    @Test
    void loadsAFieldOfAnExportOfAnyLength() throws Exception {
        String values = ("x".repeat(1 << 19) + ";").repeat(33);
        assertThat(loadFiles(("~id,~label,~properties,a:String[]\nv,account,," + values).getBytes(UTF_8))
                        .vertexRowCount())
                .isOne();
    }

    @Test
    void loadsAnIdOfAnExportThatLooksRounded() throws Exception {
        Files.write(
                directory.resolve("vertices-00000-000.csv.gz"),
                compressBytes("~id,~label\n1.5e10,card".getBytes(UTF_8)));
        assertThat(loadFiles().vertexRowCount()).isOne();
    }

    private void useColumnNames(Map<String, String> names) {
        options = new CsvOptions(
                UTF_8, false, Cardinality.SET, false, false, new ColumnNames(new TreeMap<>(names), "person"));
    }

    @Test
    void stopsAfterTooManyBadRows() throws Exception {
        validator = _ -> {
            throw StratagraphException.invalidRequest("No vertex has this id");
        };
        BulkLoader.Summary summary = loadFiles(createNumberedRows(10_000));
        assertThat(summary.stopped()).isTrue();
        assertThat(summary.badRows()).hasSize(10);
    }

    @Test
    void resendsAfterRetryableAndUnknownOutcomes() throws Exception {
        List<StratagraphException> failures = new ArrayList<>(
                List.of(StratagraphException.retryable("Busy"), StratagraphException.unknownOutcome("Lost")));
        validator = _ -> {
            if (!failures.isEmpty()) {
                throw failures.removeFirst();
            }
        };
        assertThat(loadFiles(PLAIN.getBytes(UTF_8)).resendCount()).isEqualTo(2);
        assertThat(loadedRows).isEqualTo(PLAIN_ROWS);
    }

    private BulkLoader.Summary loadFiles(byte[]... files) throws IOException, InterruptedException {
        for (int index = 0; index < files.length; index++) {
            Files.write(directory.resolve(index + ".csv"), files[index]);
        }
        BatchSender sender = new BatchSender(List.of(batch -> {
            validator.accept(batch);
            loadedRows.addAll(LoadBatch.CODEC.fromBytes(batch.toBytes()).rows());
            return LoadResult.EMPTY;
        }));
        try (BulkLoader loader = new BulkLoader(sender, new ProgressBar(new PrintWriter(errorOutput)), 1, 10, false)) {
            return new CsvLoader(List.of(new LocalLocation(directory)), options, 64, notices::add).loadFiles(loader);
        }
    }

    private static byte[] createNumberedRows(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining("\n", "~id\n", "\n"))
                .getBytes(UTF_8);
    }

    private static Property createSet(String key, Object... values) {
        return new Property(key, List.of(values), false);
    }

    private static byte[] compressBytes(byte[] bytes) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(bytes);
        }
        return compressed.toByteArray();
    }
}
