/**
 * Builds logical plans from Gremlin bytecode, without creating TinkerPop's steps. It covers steps, not queries. {@link
 * io.stratagraph.query.plan.compiler.QueryCompiler} is the entry point.
 */
package io.stratagraph.query.plan.compiler;
