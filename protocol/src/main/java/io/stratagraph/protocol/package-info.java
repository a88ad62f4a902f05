/** Messages between tiers, routing and transaction recovery. */
package io.stratagraph.protocol;
