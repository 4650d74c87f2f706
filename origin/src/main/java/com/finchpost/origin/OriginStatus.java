package com.finchpost.origin;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.finchpost.consensus.LogStatus;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/status}.
 *
 * @param version the version that this node serves to clients; 0 before the first
 * @param signedVersion the latest version that this node has signed, whose root may not be released yet
 * @param signingAgeMillis the time since this node signed it
 * @param clockOffsetMillis this node's wall clock minus cluster time; null without cluster time
 * @param problem why the node is not ready
 * @param fork the alert for two signed roots of one version; it does not affect readiness
 * @param archiveWarning present if there is no archive, or it lacks a released version; it does not affect readiness
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record OriginStatus(
        String id,
        String role,
        boolean ready,
        @Nullable String problem,
        @Nullable String fork,
        @Nullable String archiveWarning,
        boolean leader,
        long version,
        long signedVersion,
        long signingAgeMillis,
        long keyEpoch,
        @Nullable Long clockOffsetMillis,
        LogStatus log) {
    public static final String PATH = "/v1/status";
}
