package com.finchpost.harness.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.harness.network.EmulatedNetwork;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.transport.ChannelCustomizer;
import com.google.common.net.InetAddresses;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each new client its own source address, because nodes limit each address. An address is used again only after
 * all others of its prefix. Thread-safe.
 */
public final class ClientAddresses {
    private static final Pattern CIDR = Pattern.compile("([0-9.]+)/([89]|[12][0-9]|30)");
    private static final String LOOPBACK_PREFIX = "127.128.0.0/9";

    /** {@code hostCount} leaves out the prefix's first and last address. */
    private record Prefix(int firstAddress, int hostCount, AtomicInteger nextIndex) {
        static Prefix parsePrefix(String text) {
            Matcher matcher = CIDR.matcher(text.strip());
            checkArgument(
                    matcher.matches() && InetAddresses.isInetAddress(matcher.group(1)),
                    "source prefix is '%s'; expected an IPv4 address and a length of 8 to 30, such as 10.1.0.0/16",
                    text);
            int size = 1 << (Integer.SIZE - Integer.parseInt(matcher.group(2)));
            int address = InetAddresses.coerceToInteger(InetAddresses.forString(matcher.group(1)));
            // The random start separates the clients of generators that share a prefix.
            var nextIndex = new AtomicInteger(ThreadLocalRandom.current().nextInt(size));
            return new Prefix(address & -size, size - 2, nextIndex);
        }
    }

    private final List<Prefix> prefixes;

    /** Client indexes take {@code cidrPrefixes} in turn. Without any, every client has the machine's address. */
    public ClientAddresses(List<String> cidrPrefixes) {
        prefixes = cidrPrefixes.stream().map(Prefix::parsePrefix).toList();
    }

    public static ClientAddresses ofEmulatedRegions(int regionCount) {
        return ofEmulatedRegions(IntStream.range(0, regionCount));
    }

    /** Uses the addresses that are known to be local: those of the nodes' emulated regions, or of loopback. */
    public static ClientAddresses ofNetwork(ClientConfig config) {
        List<String> hosts = Stream.concat(config.origins().stream(), config.mirrors().stream())
                .map(node -> URI.create(node.url()).getHost())
                .toList();
        if (hosts.stream().allMatch("127.0.0.1"::equals)) {
            return new ClientAddresses(List.of(LOOPBACK_PREFIX));
        }
        return EmulatedNetwork.isActive()
                ? ofEmulatedRegions(hosts.stream()
                        .mapToInt(EmulatedAddresses::getRegionIndex)
                        .distinct())
                : new ClientAddresses(List.of());
    }

    private static ClientAddresses ofEmulatedRegions(IntStream regionIndexes) {
        return new ClientAddresses(
                regionIndexes.mapToObj(EmulatedAddresses::getClientPrefix).toList());
    }

    /** Returns the customizer of all connections of one new client. */
    public ChannelCustomizer bindNextAddress(int clientIndex) {
        return prefixes.isEmpty() ? ChannelCustomizer.NONE : EmulatedAddresses.bindSource(allocateHost(clientIndex));
    }

    String allocateHost(int clientIndex) {
        Prefix prefix = prefixes.get(clientIndex % prefixes.size());
        int hostIndex = Math.floorMod(prefix.nextIndex().getAndIncrement(), prefix.hostCount());
        return InetAddresses.fromInteger(prefix.firstAddress() + 1 + hostIndex).getHostAddress();
    }
}
