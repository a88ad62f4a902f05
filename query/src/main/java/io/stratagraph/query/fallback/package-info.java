/** The general execution path: runs any query with TinkerPop's steps, on a virtual thread. */
package io.stratagraph.query.fallback;
