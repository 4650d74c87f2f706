package com.finchpost.origin.control;

import com.finchpost.protocol.directory.NodeAddress;

/** A bearer credential for the write and admin APIs. */
public record Credential(String name, Role role, String tokenHash) {
    public enum Role {
        /** May download backups and the log, and report the archived position. Roots wait for the archive while one exists. */
        ARCHIVER,
        /** May read the overview, which the dashboard shows. */
        VIEWER,
        /** May also write and export records, and read the audit trail. */
        MODERATOR,
        /** May use all of the admin API. */
        OPERATOR;

        public boolean includesRole(Role required) {
            return this == required || this == OPERATOR || (this == MODERATOR && required == VIEWER);
        }
    }

    public Credential {
        NodeAddress.checkLabel("name", name);
        Tokens.checkHash(tokenHash);
    }
}
