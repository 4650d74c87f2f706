package com.finchpost.origin.control;

import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.google.common.base.Ascii;

/** Checks a request's bearer token against the replicated credentials. */
public final class Authenticator {
    public static final String REVOKED_MESSAGE = "the credential's token is unknown or revoked";

    private static final String SCHEME = "Bearer ";

    private Authenticator() {}

    /** Throws status 401 or 403 unless the request's credential has at least the {@code required} role. */
    public static Credential requireRole(Request request, ControlState state, Credential.Role required) {
        Credential credential = state.findCredential(requireTokenHash(request))
                .orElseThrow(() -> new HttpException(401, REVOKED_MESSAGE));
        if (!credential.role().includesRole(required)) {
            throw new HttpException(
                    403,
                    "credential '" + credential.name() + "' lacks the " + Ascii.toLowerCase(required.name()) + " role");
        }
        return credential;
    }

    /** Returns the hash of the request's bearer token, or throws status 401 if it has none. */
    public static String requireTokenHash(Request request) {
        String header = request.getHeader("authorization");
        if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw new HttpException(401, "the header 'Authorization: Bearer TOKEN' is missing");
        }
        // Hashes are compared, so timing reveals nothing about a token.
        return Tokens.hashToken(header.substring(SCHEME.length()).strip());
    }
}
