package com.finchpost.protocol.write;

import static com.google.common.base.Preconditions.checkArgument;

import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;

/** Reads an optional version. By default, the strings "" and "null" would count as absent, and so drop a condition. */
public final class VersionDeserializer extends ValueDeserializer<Long> {
    @Override
    public Long deserialize(JsonParser parser, DeserializationContext context) {
        Long version = context.readValue(parser, Long.class);
        checkArgument(version != null, "expected a version, found '%s'", parser.getString());
        return version;
    }
}
