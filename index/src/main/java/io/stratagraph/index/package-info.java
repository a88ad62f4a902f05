/** The index tier. */
package io.stratagraph.index;
