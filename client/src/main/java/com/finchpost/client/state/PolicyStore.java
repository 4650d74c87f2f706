package com.finchpost.client.state;

import com.finchpost.client.policy.PolicyState;
import com.finchpost.protocol.config.ConfigFormat;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link PolicyState} in {@code FILE.policy}. Thread-safe. */
public final class PolicyStore {
    private static final String KEY = "policy";
    private static final int FORMAT = 1;

    record StoredPolicy(int format, PolicyState state) {
        StoredPolicy {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    private final HintStore hints;

    public PolicyStore(HintStore hints) {
        this.hints = hints;
    }

    public @Nullable PolicyState loadState() {
        return hints.loadHint(KEY, StoredPolicy.class)
                .map(stored -> stored.state().withoutConnections())
                .orElse(null);
    }

    /** Does not block. */
    public void saveState(PolicyState state) {
        hints.saveHint(KEY, new StoredPolicy(FORMAT, state));
    }
}
