package com.finchpost.mirror.storage;

import com.finchpost.protocol.version.VersionHeader;

/**
 * The authenticated versions that a mirror had before its start: the one that it served, and the newest one applied. If
 * no version had a root, {@code served} equals {@code applied}.
 */
public record SavedVersions(VersionHeader served, VersionHeader applied) {}
