package io.stratagraph.raft;

import java.util.Map;

/**
 * The replicas that an operator's command found when it decided to continue without the others. The decision is void as
 * soon as one of them has restarted, because its disk may then be another one.
 *
 * @param term the term that the receiving replica reported
 * @param incarnations the incarnation of each remaining voter, by node name
 */
public record Survivors(long term, Map<String, Long> incarnations) {}
