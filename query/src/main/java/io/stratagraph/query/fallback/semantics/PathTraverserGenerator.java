package io.stratagraph.query.fallback.semantics;

import java.util.EnumSet;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.TraverserGenerator;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.TraverserRequirement;
import org.apache.tinkerpop.gremlin.process.traversal.traverser.util.DefaultTraverserGeneratorFactory;
import org.apache.tinkerpop.gremlin.process.traversal.util.DefaultTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalHelper;
import org.jspecify.annotations.Nullable;

/** Generates a {@link PathTraverser} if a query has a step label or reads paths, and otherwise TinkerPop's traverser. */
final class PathTraverserGenerator implements TraverserGenerator {
    private static final Set<TraverserRequirement> PATH_REQUIREMENTS =
            EnumSet.of(TraverserRequirement.PATH, TraverserRequirement.LABELED_PATH);

    private final Traversal.Admin<?, ?> root;

    /** Null until the first traverser, because later strategies may add requirements. */
    private @Nullable TraverserGenerator delegate;

    private PathTraverserGenerator(Traversal.Admin<?, ?> root) {
        this.root = root;
    }

    static void installInto(Traversal.Admin<?, ?> root) {
        TraverserGenerator generator = new PathTraverserGenerator(root);
        TraversalHelper.applyTraversalRecursively(
                traversal -> {
                    if (traversal instanceof DefaultTraversal<?, ?>) {
                        Steps.writeField(traversal, "generator", generator);
                    }
                },
                root);
    }

    @Override
    public Set<TraverserRequirement> getProvidedRequirements() {
        return root.getTraverserRequirements();
    }

    @Override
    public <S> Traverser.Admin<S> generate(S value, Step<S, ?> step, long bulk) {
        Set<TraverserRequirement> requirements = getProvidedRequirements();
        if (delegate == null) {
            delegate = selectDelegate(requirements);
        }
        Traverser.Admin<S> traverser = delegate.generate(value, step, bulk);
        boolean hasWholePath = requirements.contains(TraverserRequirement.PATH);
        return hasWholePath || requirements.contains(TraverserRequirement.LABELED_PATH)
                ? PathTraverser.startPath(traverser, hasWholePath, step)
                : traverser;
    }

    private static TraverserGenerator selectDelegate(Set<TraverserRequirement> requirements) {
        Set<TraverserRequirement> delegated = EnumSet.of(TraverserRequirement.OBJECT);
        delegated.addAll(requirements);
        if (delegated.removeAll(PATH_REQUIREMENTS)) {
            // Steps assume that a traverser with a path also has side effects, a sack and a loop counter.
            delegated.add(TraverserRequirement.SIDE_EFFECTS);
        }
        return DefaultTraverserGeneratorFactory.instance().getTraverserGenerator(delegated);
    }
}
