package com.finchpost.origin.control;

import com.finchpost.protocol.directory.DirectoryEntry;

/** The status that a lookup at {@code url} justifies. */
public record AuditResult(String mirrorId, String url, DirectoryEntry.Status status, String reason) {}
