/** Corrects how TinkerPop's steps compare, convert, add and count values. */
package io.stratagraph.query.fallback.semantics;
