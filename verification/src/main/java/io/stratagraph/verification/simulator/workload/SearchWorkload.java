package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Blind writes of indexed values that race with searches for them (P2, P3). */
record SearchWorkload(Accounts accounts) implements Workload {
    @Override
    public List<Supplier<Operation>> getGenerators() {
        return List.of(
                this::setScores,
                this::setScores,
                this::removeScore,
                this::findScore,
                this::findRange,
                this::findBalance);
    }

    private Operation setScores() {
        List<ElementId> ids = accounts.drawDistinctIds(accounts.getRandom().nextInt(1, 4));
        long score = accounts.drawScore();
        return Operation.blindWrite(
                        "setScores",
                        transaction -> ids.forEach(
                                id -> transaction.setProperty(id, Accounts.SCORE, Accounts.toValues(score))))
                .withTargets(ids)
                .withFollowUp(findScore(accounts.getRandom().nextBoolean() ? score : accounts.drawScore()));
    }

    private Operation removeScore() {
        ElementId id = accounts.drawId();
        return Operation.blindWrite(
                        "removeScore", transaction -> transaction.setProperty(id, Accounts.SCORE, List.of()))
                .withTargets(List.of(id));
    }

    private Operation findScore() {
        return findScore(accounts.drawScore());
    }

    private Operation findScore(long score) {
        return findMatches("findScore", PropertyFilter.of(Accounts.SCORE, Operator.EQ, score), null);
    }

    private Operation findRange() {
        Operator operator = accounts.drawFrom(List.of(Operator.GTE, Operator.LT));
        RandomGenerator random = accounts.getRandom();
        PropertyOrder order = random.nextBoolean() ? new PropertyOrder(Accounts.SCORE, random.nextBoolean()) : null;
        return findMatches("findRange", PropertyFilter.of(Accounts.SCORE, operator, accounts.drawScore()), order);
    }

    /** Scans, unless an operator has added an index during the run. */
    private Operation findBalance() {
        return findMatches(
                "findBalance", PropertyFilter.of(Accounts.BALANCE, Operator.GT, 100 + accounts.drawScore()), null);
    }

    private Operation findMatches(String name, PropertyFilter filter, @Nullable PropertyOrder order) {
        int limit = accounts.drawLimit();
        return Operation.read(
                name, transaction -> transaction.findVertices(Accounts.createQuery(filter), order, limit));
    }
}
