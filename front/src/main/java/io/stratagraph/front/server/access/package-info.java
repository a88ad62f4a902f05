/** Who may connect and what they may do: users, roles, and the checks against requests from web pages. */
package io.stratagraph.front.server.access;
