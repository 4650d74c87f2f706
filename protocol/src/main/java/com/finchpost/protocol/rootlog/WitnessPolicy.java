package com.finchpost.protocol.rootlog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.util.List;

/**
 * The witnesses of a network. Clients take them from their configuration, because the origin signs everything else.
 *
 * @param quorum how many must cosign a checkpoint. It is a majority, so that any two quorums share a witness
 */
public record WitnessPolicy(int quorum, List<Member> members) {
    private static final int MAX_MEMBER_COUNT = 15;

    /** A witness's verifier key, and the URL prefix of its tlog-witness API. */
    public record Member(String key, String url) {
        public Member {
            key = WitnessKey.parse(key.strip()).toString();
            url = CharMatcher.is('/').trimTrailingFrom(url.strip());
            checkArgument(url.matches("(?i)https?://[^\\s?#]+"), "witness url '%s' must be an http or https URL", url);
        }

        public WitnessKey decodeKey() {
            return WitnessKey.parse(key);
        }
    }

    public WitnessPolicy {
        members = List.copyOf(members);
        checkArgument(
                !members.isEmpty() && members.size() <= MAX_MEMBER_COUNT,
                "witnesses has %s members; expected 1 to %s",
                members.size(),
                MAX_MEMBER_COUNT);
        checkArgument(
                quorum > members.size() / 2 && quorum <= members.size(),
                "quorum is %s; expected a majority of the witnesses, %s to %s",
                quorum,
                members.size() / 2 + 1,
                members.size());
        checkArgument(
                members.stream()
                                .map(member -> member.decodeKey().publicKey())
                                .distinct()
                                .count()
                        == members.size(),
                "two witnesses have the same public key");
        checkArgument(
                members.stream()
                                .map(member -> member.decodeKey().name())
                                .distinct()
                                .count()
                        == members.size(),
                "two witnesses have the same key name");
    }

    /** Returns the names of the members with a valid cosignature on {@code checkpoint}. */
    public List<String> listCosigners(Checkpoint checkpoint) {
        return members.stream()
                .map(Member::decodeKey)
                .filter(key -> key.findCosignature(checkpoint).isPresent())
                .map(WitnessKey::name)
                .toList();
    }

    public boolean hasQuorum(Checkpoint checkpoint) {
        return listCosigners(checkpoint).size() >= quorum;
    }
}
