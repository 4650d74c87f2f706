package com.finchpost.origin.control;

import com.finchpost.protocol.directory.NodeAddress;

/** A bearer credential for the write and admin APIs. */
public record Credential(String name, Role role, String tokenHash) {
    public enum Role {
        /** May write records. */
        MODERATOR,
        /** May also use the admin API. */
        OPERATOR
    }

    public Credential {
        NodeAddress.checkLabel("name", name);
        Tokens.checkHash(tokenHash);
    }
}
