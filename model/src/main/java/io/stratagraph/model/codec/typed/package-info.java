/** Codecs that follow from Java types: those derived from records, and that of property values. */
package io.stratagraph.model.codec.typed;
