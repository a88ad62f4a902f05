package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import java.util.List;

/**
 * The change that one write makes to the postings of one vertex in one index. Each value names a posting; the highest
 * version of a posting wins. No value is in both lists.
 */
public record IntentRecord(
        int indexId, ElementId vertex, List<Object> retiredValues, List<Object> liveValues, Version version) {}
