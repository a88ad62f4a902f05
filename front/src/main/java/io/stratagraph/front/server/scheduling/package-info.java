/** The load of a lane, and which requests it admits and paces. */
package io.stratagraph.front.server.scheduling;
