/** The storage tier. */
package io.stratagraph.storage;
