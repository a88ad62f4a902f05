/** The operator protocol's client. */
package io.stratagraph.client;
