package com.finchpost.harness.load;

import com.finchpost.protocol.codec.Json;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/** The named numbers that a measurement prints, in order. An infinite or undefined one is null. */
public final class Figures {
    private static final MathContext PRECISION = new MathContext(4);

    private final ObjectNode values = Json.MAPPER.createObjectNode();

    public Figures putCount(String name, long count) {
        values.put(name, count);
        return this;
    }

    /** Adds {@code value} with four significant digits. */
    public Figures putRounded(String name, double value) {
        return putExact(name, Double.isFinite(value) ? new BigDecimal(value, PRECISION).doubleValue() : value);
    }

    public Figures putExact(String name, double value) {
        if (Double.isFinite(value)) {
            values.put(name, value);
        } else {
            values.putNull(name);
        }
        return this;
    }

    public Figures putBoolean(String name, boolean value) {
        values.put(name, value);
        return this;
    }

    /** Adds each figure of {@code other}, with {@code prefix} before its name. */
    public Figures putAll(String prefix, Figures other) {
        other.values.properties().forEach(figure -> values.set(prefix + figure.getKey(), figure.getValue()));
        return this;
    }

    /** Returns one JSON object, or else one line per figure. */
    public String format(boolean json) {
        return json
                ? Json.encodeLine(values)
                : values.propertyStream()
                        .map(figure -> "%-36s %s".formatted(figure.getKey(), figure.getValue()))
                        .collect(Collectors.joining("\n"));
    }
}
