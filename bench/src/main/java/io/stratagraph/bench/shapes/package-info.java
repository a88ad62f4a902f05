/** Times query shapes outside the fraud-check workload, over each protocol and with both kinds of id. */
package io.stratagraph.bench.shapes;
