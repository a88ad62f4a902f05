/** The deterministic simulator: production nodes of all three tiers under seeded workloads and faults. */
package io.stratagraph.verification.simulator;
