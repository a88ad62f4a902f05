package io.stratagraph.front.plan;

import java.util.List;

/** Rewrites of compiled stages that keep the result and its order. */
final class StageRewrites {
    private StageRewrites() {}

    /**
     * Returns the stage for {@code local(child)}. Storage already limits an expansion per vertex, so a child that only
     * expands in one direction and limits needs no pipeline of its own.
     */
    static Stage createLocal(Pipeline child, long limitPerInput) {
        List<Stage> stages = child.stages();
        return stages.size() == 2
                        && stages.getFirst() instanceof Expansion expansion
                        && expansion.queries().size() == 1
                        && stages.getLast()
                                .equals(new Range(
                                        0, expansion.queries().getFirst().limit()))
                ? expansion
                : ChildSteps.createLocal(child, limitPerInput);
    }

    /**
     * Where only stateless stages lie between an expansion and a later {@code dedup}, removes the duplicates before that
     * expansion too: a repeated vertex would only repeat rows. Valid only if no step reads paths.
     */
    static void removeDuplicatesEarly(List<Stage> stages) {
        int firstExpansionIndex = 0;
        while (firstExpansionIndex < stages.size() && !(stages.get(firstExpansionIndex) instanceof Expansion)) {
            firstExpansionIndex++;
        }
        boolean isDeduplicatedLater = false;
        for (int index = stages.size() - 1; index > firstExpansionIndex; index--) {
            Stage stage = stages.get(index);
            if (stage.equals(DedupOperator.STAGE)) {
                isDeduplicatedLater = true;
            } else if (!(stage instanceof Expansion)) {
                isDeduplicatedLater &= stage instanceof Transform;
            } else if (isDeduplicatedLater && mayRepeatVertices(stages, index, firstExpansionIndex)) {
                stages.add(index, DedupOperator.STAGE);
            }
        }
    }

    /** The neighbors of the start vertices rarely repeat, so testing them costs more than it saves. */
    private static boolean mayRepeatVertices(List<Stage> stages, int index, int firstExpansionIndex) {
        return index > firstExpansionIndex + 1 && !stages.get(index - 1).equals(DedupOperator.STAGE);
    }
}
