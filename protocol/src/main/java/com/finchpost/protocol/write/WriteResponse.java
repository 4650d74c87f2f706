package com.finchpost.protocol.write;

import java.util.List;

/** One result per transaction of a {@link WriteRequest}, in order. */
public record WriteResponse(List<WriteResult> results) {}
