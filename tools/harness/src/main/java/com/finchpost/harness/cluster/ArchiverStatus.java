package com.finchpost.harness.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** The archiver in {@code cluster status}. {@code pid} is null if it is stopped. */
@JsonInclude(JsonInclude.Include.ALWAYS)
public record ArchiverStatus(
        String id, String directory, @Nullable Long pid) {}
