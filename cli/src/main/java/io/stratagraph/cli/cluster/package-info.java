/** The cluster commands and the local cluster launcher. */
package io.stratagraph.cli.cluster;
