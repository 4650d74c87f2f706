package com.finchpost.replica.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A bearer credential with which a mirror identifies itself to one audience. It grants only a share of that node's feed
 * bandwidth and, for a shield, delegations that are useless without its key. It has no expiry, so it works with a wrong clock; it ends when the directory no longer lists the key.
 */
public record FeedCredential(String mirrorId, String signature) {
    public static final String HEADER = "finchpost-mirror";

    /** The audience of all origin nodes. A mirror's audience is its id, which cannot contain an asterisk. */
    public static final String ORIGIN_AUDIENCE = "*";

    private static final Pattern SYNTAX = Pattern.compile("([a-z0-9-]{1,63}) ([A-Za-z0-9_-]{86})");

    public static FeedCredential sign(String networkId, String mirrorId, String audience, SigningKey key) {
        byte[] signature = key.signMessage(formatMessage(networkId, mirrorId, audience));
        return new FeedCredential(mirrorId, BinaryParameters.encode(signature));
    }

    public static FeedCredential parseRequest(Request request) {
        Matcher matcher = SYNTAX.matcher(String.valueOf(request.getHeader(HEADER)));
        if (!matcher.matches()) {
            throw new HttpException(400, "header " + HEADER + " must hold a mirror id and a base64url signature");
        }
        return new FeedCredential(matcher.group(1), matcher.group(2));
    }

    public String formatHeaderValue() {
        return mirrorId + " " + signature;
    }

    public boolean isSignedBy(String verifierKey, String networkId, String audience) {
        try {
            return VerifierKey.parse(verifierKey)
                    .verifySignature(
                            formatMessage(networkId, mirrorId, audience),
                            Base64.getUrlDecoder().decode(signature));
        } catch (VerificationException e) {
            return false;
        }
    }

    private static byte[] formatMessage(String networkId, String mirrorId, String audience) {
        return String.join("\n", "finchpost feed 1", networkId, mirrorId, audience, "")
                .getBytes(US_ASCII);
    }

    @Override
    public String toString() {
        return "feed credential of " + mirrorId;
    }
}
