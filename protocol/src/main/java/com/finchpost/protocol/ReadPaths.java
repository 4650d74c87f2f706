package com.finchpost.protocol;

/** The HTTP paths of the read API; see docs/openapi.yaml. */
public final class ReadPaths {
    public static final String LOOKUP = "/v1/lookup";
    public static final String DIRECTORY = "/v1/directory";
    public static final String ROOT = "/v1/root";

    /** The root of a shield whose key epoch the origin has confirmed, for the key-epoch check. */
    public static final String CONFIRMED_ROOT = "/v1/confirmed-root";

    public static final String TRUST = "/v1/trust";
    public static final String TIME = "/v1/time";
    public static final String MANIFEST = "/v1/manifest";
    public static final String AUDIT_NOTICE = "/v1/audit-notice";

    private ReadPaths() {}
}
