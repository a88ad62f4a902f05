/** What the operator commands share with the server that runs them. */
package io.stratagraph.front.operation;
