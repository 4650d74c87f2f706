package com.finchpost.replica.enrolment;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.directory.NodeAddress;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a mirror declares about itself.
 *
 * @param key the mirror's verifier key
 * @param diskQuotaBytes the configured quota, less what other files take or a full store has shown to be unusable
 * @param sequence grows with each statement, so that a replayed one changes nothing; wall-clock milliseconds will do
 * @param contact how the network's operator reaches the volunteer; it is not published
 * @param gatewayKey the key for private lookups; null before log format 5
 */
public record MirrorStatement(
        String id,
        String key,
        String url,
        String region,
        long diskQuotaBytes,
        int uplinkMbitS,
        long sequence,
        @Nullable String contact,
        @Nullable String gatewayKey) {
    private static final int MAX_URL_LENGTH = 512;
    private static final int MAX_GATEWAY_KEY_LENGTH = 128;
    private static final Pattern CONTACT = Pattern.compile("\\P{C}{1,200}");

    public MirrorStatement {
        checkArgument(
                url.length() <= MAX_URL_LENGTH, "url has %s characters; the limit is %s", url.length(), MAX_URL_LENGTH);
        checkArgument(diskQuotaBytes > 0, "disk_quota_bytes is %s; expected at least 1", diskQuotaBytes);
        checkArgument(uplinkMbitS > 0, "uplink_mbit_s is %s; expected at least 1", uplinkMbitS);
        checkArgument(
                contact == null || CONTACT.matcher(contact).matches(),
                "contact must have 1 to 200 printable characters");
        url = new NodeAddress(id, url, region, uplinkMbitS).url();
        checkArgument(
                gatewayKey == null || gatewayKey.length() <= MAX_GATEWAY_KEY_LENGTH,
                "gateway_key has over %s characters",
                MAX_GATEWAY_KEY_LENGTH);
    }

    /** Creates a statement that release 0.6.0 accepts. */
    public MirrorStatement(
            String id,
            String key,
            String url,
            String region,
            long diskQuotaBytes,
            int uplinkMbitS,
            long sequence,
            @Nullable String contact) {
        this(id, key, url, region, diskQuotaBytes, uplinkMbitS, sequence, contact, null);
    }

    public MirrorStatement withGatewayKey(@Nullable String newGatewayKey) {
        return new MirrorStatement(id, key, url, region, diskQuotaBytes, uplinkMbitS, sequence, contact, newGatewayKey);
    }
}
