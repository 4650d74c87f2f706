package com.finchpost.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.state.StateFile;
import com.finchpost.client.time.TimeSource;
import com.finchpost.protocol.config.RegionPrior;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.transport.HttpTransport;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The options of a {@link FinchpostClient}. None is required. */
public final class ClientBuilder {
    final NetworkProfile network;

    @Nullable
    Path statePath;

    @Nullable
    String region;

    @Nullable
    HttpTransport transport;

    AttemptListener listener = AttemptListener.NONE;

    @Nullable
    TimeSource minTimeSource;

    boolean usesPrivateLookups;
    DeviceClock clock = DeviceClock.SYSTEM;
    PolicyParameters parameters = PolicyParameters.DEFAULT;
    Supplier<ZoneId> timeZone = ZoneId::systemDefault;
    LongSupplier skippedMillis = () -> 0;
    Consumer<ForkProof> forkListener = _ -> {};

    ClientBuilder(NetworkProfile network) {
        this.network = network;
        region = network.config().region();
        statePath = StateFile.resolveDefaultPath(network.trustRoot().policy().networkId());
    }

    /** Sets the file of the version floor. The default is under {@code $XDG_STATE_HOME/finchpost}. */
    public ClientBuilder stateFile(Path path) {
        statePath = path;
        return this;
    }

    /** Stores nothing, so a later client can accept an older version that is still fresh. */
    public ClientBuilder inMemoryState() {
        statePath = null;
        return this;
    }

    /** Overrides the configuration's region. With null, the client finds the nearest one. */
    public ClientBuilder region(@Nullable String newRegion) {
        region = newRegion;
        return this;
    }

    /** Replaces the system's time zone, from which a client without stored state guesses its region. UTC means no guess. */
    public ClientBuilder timeZone(ZoneId newTimeZone) {
        timeZone = () -> newTimeZone;
        return this;
    }

    /**
     * Sends every lookup through a relay and a gateway of different operators, so that neither learns both the client's
     * address and the company. A lookup that finds no such pair fails; it is never sent directly.
     */
    public ClientBuilder privateLookups(boolean isEnabled) {
        usesPrivateLookups = isEnabled;
        return this;
    }

    /** Sets a transport, which the client then owns. By default a client starts an event loop of its own. */
    public ClientBuilder transport(HttpTransport newTransport) {
        transport = newTransport;
        return this;
    }

    public ClientBuilder listener(AttemptListener newListener) {
        listener = newListener;
        return this;
    }

    /** Sets what is called when an accepted root turns out to conflict with the public log. */
    public ClientBuilder forkListener(Consumer<ForkProof> newListener) {
        forkListener = newListener;
        return this;
    }

    public ClientBuilder clock(DeviceClock newClock) {
        clock = newClock;
        return this;
    }

    /**
     * For load generators, which skip a client's idle time. {@code millis} advances the timers of selection, the directory
     * and the key-epoch check, and ages the time proofs. It makes no root older.
     */
    public ClientBuilder skippedTime(LongSupplier millis) {
        skippedMillis = millis;
        return this;
    }

    /**
     * Sets the weakest time source by which an answer is accepted. The default is {@link TimeSource#DELEGATED_PROOF} if
     * the configuration lists a shield, and otherwise any. {@link TimeSource#PROOF} demands the origin's time proof.
     */
    public ClientBuilder minTimeSource(TimeSource newSource) {
        minTimeSource = newSource;
        return this;
    }

    /**
     * Sets how long a lookup keeps asking nodes that are unreachable, busy or behind. By default that is 15 s, or 60 s
     * while one is busy or behind. A lookup never fails before it has asked every node; use {@code orTimeout} to end it.
     */
    public ClientBuilder retryDuration(Duration duration) {
        checkArgument(!duration.isNegative(), "retry duration is %s; expected at least 0", duration);
        int millis = Ints.saturatedCast(duration.toMillis());
        return parameters(
                parameters.withValues(Map.of("unreachable_search_millis", millis, "busy_search_millis", millis)));
    }

    /** Replaces every parameter of the selection policy, including an earlier {@link #retryDuration}. */
    public ClientBuilder parameters(PolicyParameters newParameters) {
        parameters = newParameters;
        return this;
    }

    /** Creates the client without any network request, or throws if the state file is not usable. */
    public FinchpostClient build() throws IOException {
        return new FinchpostClient(this);
    }

    Optional<String> findRegionPrior() {
        return region != null || network.config().regions().isEmpty()
                ? Optional.empty()
                : RegionPrior.findRegion(network.config(), timeZone.get().getId());
    }
}
