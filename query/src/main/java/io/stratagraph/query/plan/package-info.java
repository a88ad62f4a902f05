/**
 * The logical plan of a query: a tree of immutable {@link io.stratagraph.query.plan.PlanNode}s. {@code build} creates it
 * from bytecode, {@code rewrite} optimizes it, and {@code front.execution} runs it.
 */
package io.stratagraph.query.plan;
