/** What requests and unread output are charged in the memory pool of a front server. */
package io.stratagraph.front.memory;
