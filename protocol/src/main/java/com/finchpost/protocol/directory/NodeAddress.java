package com.finchpost.protocol.directory;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;

/** Where to reach a node, and its relative share of traffic. */
public record NodeAddress(String id, String url, String region, int weight) {
    private static final Pattern LABEL = Pattern.compile("[a-z0-9][a-z0-9-]{0,62}");

    public NodeAddress {
        checkLabel("id", id);
        checkLabel("region", region);
        checkArgument(weight >= 0, "weight is %s; expected at least 0", weight);
        url = CharMatcher.is('/').trimTrailingFrom(url.strip());
    }

    /** Checks the syntax of a node id or region. */
    public static void checkLabel(String memberName, String label) {
        checkArgument(LABEL.matcher(label).matches(), "%s '%s' must match %s", memberName, label, LABEL);
    }
}
