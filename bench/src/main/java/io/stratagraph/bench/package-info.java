/** The fraud-check workload and the demo. */
package io.stratagraph.bench;
