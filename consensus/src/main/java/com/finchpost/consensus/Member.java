package com.finchpost.consensus;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;

/** A voting node and its advertised peer address, as {@code host:port} or {@code [ipv6]:port}. */
public record Member(String id, String address) {
    public Member {
        checkArgument(id.matches("[A-Za-z0-9._-]{1,64}"), "member id '%s' must match [A-Za-z0-9._-]{1,64}", id);
        checkArgument(HostAndPort.fromString(address).hasPort(), "address '%s' of member %s has no port", address, id);
    }
}
