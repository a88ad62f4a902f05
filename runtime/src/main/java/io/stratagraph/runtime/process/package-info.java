/** Assembly of the real runtime for one operating system process, and its admin endpoint. */
package io.stratagraph.runtime.process;
