/** Compares and reconciles what different partitions store about one element: edge halves and claims. */
package io.stratagraph.protocol.audit;
