package io.stratagraph.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IdListTest {
    private static final int LIST_COUNT = 4;

    /** The lists share their text in every possible way, so a write to a shared array would change another list. */
    @Property(tries = 300, seed = "1")
    void listsThatExchangeIdsEqualListsOfObjects(@ForAll long seed) {
        Random random = new Random(seed);
        List<IdList> lists = new ArrayList<>();
        List<List<ElementId>> expected = new ArrayList<>();
        for (int index = 0; index < LIST_COUNT; index++) {
            lists.add(new IdList(random.nextInt(3)));
            expected.add(new ArrayList<>());
        }
        for (int step = 0; step < 60; step++) {
            int target = random.nextInt(LIST_COUNT);
            int source = random.nextInt(LIST_COUNT);
            IdList list = lists.get(target);
            int end = random.nextInt(Math.min(100, lists.get(source).size()) + 1);
            int start = random.nextInt(end + 1);
            List<ElementId> range = List.copyOf(expected.get(source).subList(start, end));
            List<ElementId> newIds = createIds(random, random.nextInt(12));
            switch (random.nextInt(6)) {
                case 0 -> {
                    newIds.forEach(list::add);
                    expected.get(target).addAll(newIds);
                }
                case 1 -> {
                    ByteWriter writer = new ByteWriter();
                    newIds.forEach(id -> id.writeTo(writer));
                    list.addEncoded(new ByteReader(writer.toByteArray()), newIds.size());
                    expected.get(target).addAll(newIds);
                }
                case 2 -> {
                    list.addIds(lists.get(source), start, end);
                    expected.get(target).addAll(range);
                }
                case 3 -> {
                    for (int index = start; index < end; index++) {
                        list.addId(lists.get(source), index);
                    }
                    expected.get(target).addAll(range);
                }
                case 4 -> {
                    list.truncate(random.nextInt(list.size() + 1));
                    expected.set(target, new ArrayList<>(expected.get(target).subList(0, list.size())));
                }
                default -> {
                    lists.set(target, new IdList(random.nextInt(3)));
                    expected.get(target).clear();
                }
            }
            assertThat(lists).isEqualTo(expected);
        }
    }

    @Property(tries = 200, seed = "1")
    void accessorsAgreeWithThoseOfAnId(@ForAll long seed) {
        List<ElementId> ids = createIds(new Random(seed), 12);
        IdList list = IdList.convertIds(ids);
        for (int index = 0; index < ids.size(); index++) {
            ElementId id = ids.get(index);
            ByteWriter writer = new ByteWriter();
            list.writeTo(index, writer);
            assertThat(writer.toByteArray()).isEqualTo(ElementId.CODEC.toBytes(id));
            assertThat(list.getHash(index)).isEqualTo(id.getHash());
            assertThat(list.toValue(index)).isEqualTo(id.toValue());
            for (int otherIndex = 0; otherIndex < ids.size(); otherIndex++) {
                ElementId other = ids.get(otherIndex);
                assertThat(List.of(
                                list.equalsId(index, other),
                                list.equalsId(index, list, otherIndex),
                                list.equalsEncoded(index, ElementId.CODEC.toBytes(other), 0)))
                        .containsOnly(id.equals(other));
            }
        }
    }

    @Property(tries = 200, seed = "1")
    void setNumbersDistinctIdsInTheOrderOfTheirAddition(@ForAll long seed) {
        Random random = new Random(seed);
        IdList ids = IdList.convertIds(createIds(random, random.nextInt(300)));
        IdSet set = new IdSet(random.nextInt(20));
        List<ElementId> expected = new ArrayList<>();
        IdentityHashMap<IdList, List<ElementId>> ranges = new IdentityHashMap<>();
        for (int index = 0; index < ids.size(); index++) {
            int start = random.nextBoolean() ? 0 : expected.size() / 2;
            ranges.put(
                    set.getMembers().selectRange(start, expected.size()),
                    List.copyOf(expected.subList(start, expected.size())));
            ElementId id = ids.get(index);
            boolean isNew = !expected.contains(id) && expected.add(id);
            if (random.nextBoolean()) {
                assertThat(set.add(id)).isEqualTo(isNew);
            } else {
                assertThat(set.addId(ids, index)).isEqualTo(expected.indexOf(id));
            }
        }
        assertThat(set.getMembers()).isEqualTo(expected);
        ranges.forEach((range, members) -> assertThat(range).isEqualTo(members));
    }

    /** Includes integers that equal the hash of a string, and strings that are empty or long. */
    private static List<ElementId> createIds(Random random, int count) {
        return Stream.generate(() -> switch (random.nextInt(6)) {
                    case 0 -> ElementId.of(random.nextInt(-3, 30));
                    case 1 -> ElementId.of(random.nextLong() >> random.nextInt(Long.SIZE));
                    case 2 ->
                        ElementId.of(ElementId.of("é".repeat(random.nextInt(3))).getHash());
                    case 3 -> ElementId.of("é".repeat(random.nextInt(3)));
                    case 4 -> ElementId.of("x".repeat(random.nextInt(ElementId.MAX_STRING_BYTES + 1)));
                    default -> ElementId.of("account-" + random.nextInt(30));
                })
                .limit(count)
                .toList();
    }
}
