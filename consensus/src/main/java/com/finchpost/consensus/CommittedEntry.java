package com.finchpost.consensus;

import org.jspecify.annotations.Nullable;

/** An entry of the log. {@code content} is null unless the entry is for the state machine. */
@SuppressWarnings("ArrayRecordComponent") // An entry can have 16 MiB, and is never compared.
public record CommittedEntry(LogPosition position, byte @Nullable [] content) {}
