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
 */
public record MirrorStatement(
        String id,
        String key,
        String url,
        String region,
        long diskQuotaBytes,
        int uplinkMbitS,
        long sequence,
        @Nullable String contact) {
    private static final int MAX_URL_LENGTH = 512;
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
    }
}
