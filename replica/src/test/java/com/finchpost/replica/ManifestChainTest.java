package com.finchpost.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ManifestChainTest {
    private static final TestNetwork ROTATED = TestNetwork.createEpoch(2, false);

    private final ManifestChain chain = new ManifestChain();

    /** The manifest hashes by version. */
    private final List<Hash> hashes = new ArrayList<>(List.of(VersionManifest.NO_PREVIOUS));

    @Test
    void chainHasTheLastManifestsBeforeARotationWithinItsSizeLimit() throws VerificationException {
        addManifests(TestNetwork.create(), 300);
        assertThat(chain.getEncodedParts()).isEmpty();
        addManifests(ROTATED, 300);

        assertThat(verifyParts(chain.getEncodedParts(), ROTATED.trustRoot()))
                .containsAll(hashes.subList(200, 301))
                .doesNotContain(hashes.get(1), hashes.get(301));
        assertThat(chain.getEncodedParts().stream()
                        .mapToInt(part -> part.length)
                        .sum())
                .isLessThanOrEqualTo(ManifestChain.MAX_ENCODED_BYTES);
    }

    @Test
    void chainIsRejectedWithAGapOrWithoutAManifestOfTheNewKey() {
        addManifests(TestNetwork.create(), 2);
        addManifests(ROTATED, 1);
        List<byte[]> parts = chain.getEncodedParts();

        for (List<byte[]> invalid :
                List.of(parts.subList(0, 0), parts.subList(0, 2), List.of(parts.get(0), parts.get(2)))) {
            assertThrows(VerificationException.class, () -> verifyParts(invalid, ROTATED.trustRoot()));
        }
    }

    private void addManifests(TestNetwork network, int manifestCount) {
        for (int index = 0; index < manifestCount; index++) {
            VersionManifest manifest = VersionManifest.sign(
                    new VersionHeader(
                            network.trustRoot().policy().networkId(),
                            network.trustRoot().getKeyEpoch(),
                            hashes.size(),
                            hashes.size(),
                            8,
                            hashes.getFirst(),
                            hashes.getFirst()),
                    hashes.getLast(),
                    VersionSummary.EMPTY_DIGEST,
                    Collections.nCopies(128, ShardDelta.EMPTY_DIGEST),
                    network.onlineKey());
            chain.addManifest(manifest);
            hashes.add(manifest.computeHash());
        }
    }

    private static Set<Hash> verifyParts(List<byte[]> parts, TrustRoot trustRoot) throws VerificationException {
        return ManifestChain.verifyAncestorHashes(Bytes.concat(parts.toArray(byte[][]::new)), trustRoot);
    }
}
