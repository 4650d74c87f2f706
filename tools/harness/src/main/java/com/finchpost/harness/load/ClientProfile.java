package com.finchpost.harness.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.policy.PolicyParameters;

/** The client that a generator models. */
public enum ClientProfile {
    /** The Java client with the extension's parameters, on a {@link BrowserTransport}. */
    BROWSER,
    /** The Java client with its defaults. */
    JAVA;

    public PolicyParameters getParameters() {
        return this == BROWSER ? PolicyParameters.BROWSER : PolicyParameters.DEFAULT;
    }

    /** Throws {@link IllegalArgumentException} unless clients of this profile can run {@code traffic}. */
    public void checkTraffic(ReadTraffic traffic) {
        checkArgument(
                this == BROWSER || traffic.pattern() != ReadTraffic.Pattern.BROWSING,
                "--traffic browsing needs --profile browser");
    }
}
