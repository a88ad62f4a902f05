package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Multi-valued properties with meta-properties, and the {@code ip} and {@code text} indexes. */
record TermWorkload(Accounts accounts) implements Workload {
    /** Any two are more than two edits apart, so a fuzzy search has one matching word. */
    private static final List<String> WORDS = List.of("market", "marigold", "harbour", "station");

    /** Each network, with the text that starts the addresses in it. */
    private static final List<List<String>> NETWORKS = List.of(
            List.of("192.0.2.0/24", "192.0.2."),
            List.of("198.51.100.0/24", "198.51.100."),
            List.of("2001:db8::/32", "2001:db8::"));

    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(
                this::addTag, this::setTags, this::findTags, this::setAddress, this::setStreet, this::findStreet);
    }

    private Operation addTag() {
        List<ElementId> ids = List.of(accounts.drawId());
        PropertyValue tag =
                new PropertyValue(accounts.drawFrom(WORDS), null, Map.of("since", accounts.allocateSerialNumber()));
        return Operation.write(
                "addTag",
                transaction -> transaction
                        .readVertices(ids, Accounts.createProjection(Accounts.TAGS))
                        .thenAccept(found -> found.forEach(account -> {
                            Stream<PropertyValue> kept =
                                    account.getValues(Accounts.TAGS).stream().limit(2);
                            transaction.setProperty(
                                    account.id(),
                                    Accounts.TAGS,
                                    Stream.concat(Stream.of(tag), kept).toList());
                        })));
    }

    private Operation setTags() {
        return setProperty(Accounts.TAGS, () -> accounts.drawFrom(WORDS)).withFollowUp(findTags());
    }

    private Operation findTags() {
        VertexQuery query =
                Accounts.createQuery(Stream.generate(() -> accounts.getRandom().nextBoolean()
                                ? PropertyFilter.of(Accounts.TAGS, Operator.EQ, accounts.drawFrom(WORDS))
                                : PropertyFilter.of(Accounts.TAGS, Operator.STARTING_WITH, "mar"))
                        .limit(accounts.getRandom().nextInt(1, 3))
                        .toArray(PropertyFilter[]::new));
        int limit = accounts.drawLimit();
        return Operation.read("findTags", transaction -> transaction.findVertices(query, null, limit));
    }

    private Operation setAddress() {
        List<String> network = accounts.drawFrom(NETWORKS);
        return setProperty(Accounts.ADDRESS, () -> accounts.drawFrom(NETWORKS).getLast() + (1 + accounts.drawScore()))
                .withFollowUp(findMatches(
                        Accounts.ADDRESS, "cidr", network.getFirst(), value -> value.startsWith(network.getLast())));
    }

    private Operation setStreet() {
        return setProperty(Accounts.STREET, () -> accounts.drawFrom(WORDS) + " " + accounts.drawFrom(WORDS))
                .withFollowUp(findStreet());
    }

    private Operation findStreet() {
        String word = accounts.drawFrom(WORDS);
        String other = accounts.drawFrom(WORDS);
        return accounts.drawFrom(List.of(
                findMatches(
                        Accounts.STREET,
                        "words",
                        word + " " + other,
                        value -> value.contains(word) && value.contains(other)),
                findMatches(Accounts.STREET, "prefix", "mar", value -> value.contains("mar")),
                findMatches(Accounts.STREET, "fuzzy", word + "s", value -> value.contains(word))));
    }

    private Operation setProperty(String key, Supplier<String> valueSupplier) {
        ElementId id = accounts.drawId();
        List<PropertyValue> values = Stream.generate(valueSupplier)
                .limit(accounts.drawFrom(List.of(0, 1, 1, 1, 2, 3)))
                .map(PropertyValue::of)
                .toList();
        return Operation.blindWrite("set " + key, transaction -> transaction.setProperty(id, key, values))
                .withTargets(List.of(id));
    }

    private static Operation findMatches(String key, String mode, String operand, Predicate<String> matches) {
        Map<String, String> parameters = Map.of("label", Accounts.LABEL, "property", key, mode, operand);
        return Operation.read(
                "find " + mode + " " + operand,
                transaction -> transaction.findByTerm(
                        parameters,
                        account -> account.getValues(key).stream()
                                .anyMatch(property -> matches.test((String) property.value()))));
    }
}
