package io.stratagraph.runtime;

/** The inbound connection on which a request arrived. A caller that reconnects is a new peer. */
public interface RpcPeer {
    /** Returns an id that no other connection of this runtime has. Use it, not the peer, as a hash key. */
    long getConnectionId();

    /** Returns false once the connection has closed. */
    boolean isOpen();
}
