package com.finchpost.origin.setup;

import com.finchpost.origin.control.ControlState;

/**
 * Where an archive, a backup or a survivor's log ends, which can be after the recovered version.
 *
 * @param version the last version that the source shows
 * @param control the state after its last command, sealed or not
 */
public record SourceState(long version, long timestampMillis, ControlState control) {}
