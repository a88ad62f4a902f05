/**
 * The fast path: compiles Gremlin bytecode into frontier operators that run on the lane's event loop and push work down
 * to storage. It covers steps, not queries, and declines whatever it cannot run with exactly TinkerPop's meaning. {@link
 * io.stratagraph.front.plan.QueryPlan} is the entry point.
 */
package io.stratagraph.front.plan;
