package com.finchpost.harness.network;

import java.nio.file.Path;
import java.util.List;

/**
 * Gives a program that binds no source address, such as a browser, an address of its own in the surrounding {@link
 * EmulatedNetwork}. It runs in another network namespace, whose packets are forwarded to the relay's routing table.
 */
public final class EmulatedHost {
    /** Without an IPv6 link-local address, no address changes after the start: a browser would abort its requests. */
    private static final String SETUP_SCRIPT = """
            set -e
            host=$1 device=$2 parent_pid=$3
            mount --bind "$4" /etc/resolv.conf
            shift 4
            ip -batch - <<END
            link set lo up
            link add name eth0 type veth peer name $device netns $parent_pid
            link set eth0 addrgenmode none
            link set eth0 up
            address add $host/32 dev eth0
            route add default via 169.254.0.1 dev eth0 onlink congctl cubic
            END
            nsenter --net="/proc/$parent_pid/ns/net" ip -batch - <<END
            link set $device up
            address add 169.254.0.1/32 dev $device
            route add $host/32 dev $device table local
            rule add priority 12 iif $device to PREFIX lookup 100
            END
            exec "$@"
            """.replace("PREFIX", EmulatedAddresses.PREFIX);

    private EmulatedHost() {}

    /**
     * Returns the prefix of a command line that runs at {@code host}. An address can be used once per network.
     *
     * @param resolverFile the program's {@code /etc/resolv.conf}
     */
    public static List<String> buildCommandPrefix(String host, Path resolverFile) {
        // Outside an emulated network, the script would change the machine's own routes.
        var _ = EmulatedNetwork.getConditionsFile();
        String parentPid = Long.toString(ProcessHandle.current().pid());
        String device = "h" + host;
        return List.of(
                "unshare",
                "--net",
                "--mount",
                "sh",
                "-c",
                SETUP_SCRIPT,
                "sh",
                host,
                device,
                parentPid,
                resolverFile.toString());
    }
}
