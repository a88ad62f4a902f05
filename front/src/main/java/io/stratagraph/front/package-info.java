/** The front tier. */
package io.stratagraph.front;
