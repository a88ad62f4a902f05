/**
 * Builds logical plans from Gremlin bytecode, without creating TinkerPop's steps. It covers steps, not queries. {@link
 * io.stratagraph.front.plan.build.QueryCompiler} is the entry point.
 */
package io.stratagraph.front.plan.build;
