package io.stratagraph.query.execution.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TraverserBatchTest {
    @Property(tries = 500, seed = "1")
    void columnOfIdsBehavesLikeItsRows(@ForAll long seed) {
        Random random = new Random(seed);
        TraverserBatch source = new TraverserBatch(0);
        for (int count = 0; count < 4; count++) {
            source.addRow(
                    count,
                    random.nextInt(4) == 0 ? count : 0,
                    random.nextInt(6) == 0 ? 3 : 1,
                    null,
                    random.nextInt(6) == 0 ? "sack" : null);
        }
        int[] sourceRows = random.ints(random.nextInt(1, 30), 0, 4).sorted().toArray();
        IdList ids = new IdList(0);
        List<Row> expected = new ArrayList<>();
        for (int sourceRow : sourceRows) {
            ids.add(random.nextBoolean() ? ElementId.of(random.nextInt(9)) : ElementId.of("v" + random.nextInt(9)));
            Row row = source.getRow(sourceRow);
            expected.add(new Row(new VertexValue(ids.getLast()), row.invocation(), row.bulk(), null, row.sack()));
        }
        TraverserBatch batch = source.moveToIds(ids, sourceRows);

        for (int step = 0; step < 4 && !batch.isEmpty(); step++) {
            int index = random.nextInt(batch.size());
            List<Row> previous = expected;
            switch (random.nextInt(5)) {
                case 0 ->
                    assertThat(batch.getValue(index))
                            .isSameAs(batch.sliceRows(index, index + 1).getValue(0));
                case 1 -> {
                    batch = batch.sliceRows(index, batch.size());
                    expected = previous.subList(index, previous.size());
                }
                case 2 -> {
                    batch = batch.retainRows(row -> row % 3 != index % 4);
                    expected = IntStream.range(0, previous.size())
                            .filter(row -> row % 3 != index % 4)
                            .mapToObj(previous::get)
                            .toList();
                }
                case 3 -> {
                    batch = batch.splitIntoInvocations();
                    expected = IntStream.range(0, previous.size())
                            .mapToObj(row -> new Row(
                                    previous.get(row).value(),
                                    row,
                                    1,
                                    null,
                                    previous.get(row).sack()))
                            .toList();
                }
                default -> batch = new TraverserBatch(0).addCopies(batch);
            }
        }

        assertThat(batch.findVertexIds())
                .isEqualTo(expected.stream()
                        .map(row -> ((VertexValue) row.value()).getId())
                        .toList());
        assertThat(IntStream.range(0, batch.size()).mapToObj(batch::getRow)).containsExactlyElementsOf(expected);
    }
}
