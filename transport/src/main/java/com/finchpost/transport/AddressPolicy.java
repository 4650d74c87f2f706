package com.finchpost.transport;

import com.google.common.net.InetAddresses;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which addresses a transport may connect to. Volunteers choose the URLs in the directory, so the check applies
 * to the resolved address, and the connection goes to exactly the address that was checked. Plain HTTP is limited to
 * loopback under every policy.
 */
public final class AddressPolicy {
    /** Allows private addresses for every URL. */
    public static final AddressPolicy ALLOW_PRIVATE = new AddressPolicy(true, Set.of());

    private static final List<IpSubnetFilterRule> UNICAST =
            parseSubnets("0.0.0.0/1", "128.0.0.0/2", "192.0.0.0/3", "2000::/3");

    private static final IpSubnetFilterRule NAT64 = parseSubnets("64:ff9b::/96").getFirst();

    // Includes Teredo and 6to4, which embed an IPv4 address that could be private.
    private static final List<IpSubnetFilterRule> SPECIAL_PURPOSE = parseSubnets(
            "0.0.0.0/8",
            "10.0.0.0/8",
            "100.64.0.0/10",
            "127.0.0.0/8",
            "169.254.0.0/16",
            "172.16.0.0/12",
            "192.0.0.0/24",
            "192.0.2.0/24",
            "192.88.99.0/24",
            "192.168.0.0/16",
            "198.18.0.0/15",
            "198.51.100.0/24",
            "203.0.113.0/24",
            "2001::/23",
            "2001:db8::/32",
            "2002::/16",
            "3fff::/20");

    private final boolean allowPrivate;
    private final Set<Endpoint> exemptEndpoints;

    private AddressPolicy(boolean allowPrivate, Set<Endpoint> exemptEndpoints) {
        this.allowPrivate = allowPrivate;
        this.exemptEndpoints = exemptEndpoints;
    }

    /**
     * Returns a policy that allows public addresses, and private ones either everywhere ({@code allowPrivate}) or for
     * the scheme, host and port of each of {@code exemptUrls}, which must come from the operator's configuration.
     */
    public static AddressPolicy of(boolean allowPrivate, Collection<String> exemptUrls) {
        return allowPrivate
                ? ALLOW_PRIVATE
                : new AddressPolicy(
                        false, exemptUrls.stream().map(Endpoint::parse).collect(Collectors.toSet()));
    }

    /** Returns whether {@code address} is a globally routable unicast address, or the NAT64 form of one. */
    public static boolean isPublic(InetAddress address) {
        InetSocketAddress socketAddress = new InetSocketAddress(address, 0);
        if (NAT64.matches(socketAddress)) {
            return isPublic(InetAddresses.fromInteger(
                    InetAddresses.toBigInteger(address).intValue()));
        }
        return UNICAST.stream().anyMatch(subnet -> subnet.matches(socketAddress))
                && SPECIAL_PURPOSE.stream().noneMatch(subnet -> subnet.matches(socketAddress));
    }

    boolean isAllowed(Endpoint endpoint, InetAddress address) {
        return (endpoint.secure() || address.isLoopbackAddress())
                && (allowPrivate || exemptEndpoints.contains(endpoint) || isPublic(address));
    }

    private static List<IpSubnetFilterRule> parseSubnets(String... subnets) {
        return Stream.of(subnets)
                .map(subnet -> new IpSubnetFilterRule(subnet, IpFilterRuleType.ACCEPT))
                .toList();
    }
}
