/** Compares index replicas with storage and repairs them: {@code index verify} and {@code index repair}. */
package io.stratagraph.front.admin.index;
