/** Commands, the local cluster launcher and the loader. */
package io.stratagraph.cli;
