package com.finchpost.client;

import static com.finchpost.client.FakeNetwork.COMPANY;
import static com.finchpost.client.FakeNetwork.lookupOnce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.client.FakeNetwork.Node;
import com.finchpost.client.FakeNetwork.Version;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state file against the configured trust root, rejected answers and damage. */
@Tag("integration")
class StoredTrustTest {
    private final FakeNetwork network = new FakeNetwork();
    private final Node mirror = network.addMirrors("near", 1).getFirst();

    @TempDir
    private Path directory;

    /** Returns a key epoch whose offline key is none of {@link TestNetwork#OFFLINE_KEYS}. */
    private static TestNetwork createOtherKeys(long keyEpoch, List<SigningKey> cosigners) {
        SigningKey onlineKey = TestNetwork.deriveKey("other-online-" + keyEpoch);
        SigningKey offlineKey = TestNetwork.deriveKey("other-offline");
        var policy = new TrustPolicy(
                TestNetwork.NETWORK_ID,
                keyEpoch,
                false,
                1,
                onlineKey.getVerifierKey(),
                List.of(offlineKey.getVerifierKey()));
        List<SigningKey> signers =
                Stream.concat(Stream.of(offlineKey), cosigners.stream()).toList();
        return new TestNetwork(TrustRoot.sign(policy, signers), onlineKey);
    }

    private ClientBuilder configureClient(FakeNetwork configured) {
        return configured
                .configureClient()
                .stateFile(directory.resolve("state"))
                .retryDuration(Duration.ofSeconds(5));
    }

    private void serveForgedEpochTwo() {
        mirror.servedNetwork = new FakeNetwork();
        mirror.servedNetwork.startEpoch(false);
        mirror.servedNetwork.publishScore(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stateOfAnotherNetworkWithTheSameIdIsRefused(boolean hasRotated) throws IOException {
        var other = new FakeNetwork(DeviceClock.SYSTEM, createOtherKeys(1, List.of()));
        ClientBuilder otherBuilder = configureClient(other);
        if (hasRotated) {
            other.startEpoch(createOtherKeys(2, List.of()));
        }
        other.publishScore(1);
        lookupOnce(otherBuilder);
        mirror.servedNetwork = other;

        assertThatThrownBy(() -> lookupOnce(configureClient(network)))
                .hasMessageContainingAll("state is not usable", "another network");
    }

    @Test
    void storedSuccessorWithOtherOfflineKeysKeepsItsFloor() throws IOException {
        ClientBuilder builder = configureClient(network);
        network.startEpoch(createOtherKeys(2, TestNetwork.OFFLINE_KEYS));
        network.startEpoch(createOtherKeys(3, List.of()));
        Version older = network.publishScore(2);
        network.publishScore(3);
        lookupOnce(builder);
        mirror.freezeAt(older);

        assertThat(lookupOnce(builder).version()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void chainOfRetiredOfflineKeysIsNotAdopted(int configuredEpoch) throws IOException {
        lookupOnce(configureClient(network));
        for (int keyEpoch = 2; keyEpoch <= configuredEpoch; keyEpoch++) {
            network.startEpoch(createOtherKeys(keyEpoch, keyEpoch == 2 ? TestNetwork.OFFLINE_KEYS : List.of()));
        }
        network.publishScore(2);
        serveForgedEpochTwo();

        assertThat(lookupOnce(configureClient(network)).version()).isEqualTo(2);
        assertThat(lookupOnce(configureClient(network)).version()).isEqualTo(2);
    }

    @Test
    void answerWithABadProofDoesNotChangeTheKeyEpoch() throws IOException {
        serveForgedEpochTwo();
        mirror.behavior = (path, response) ->
                (path.equals("/v1/trust") ? FakeNetwork.HONEST : FakeNetwork.TAMPERING).respond(path, response);

        assertThat(lookupOnce(configureClient(network)).version()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void floorThatAnOlderProcessStoresUnderAStolenKeyIsVoid(boolean hasRotatedSince) throws IOException {
        var forged = new FakeNetwork();
        forged.publishScore(1_000_000);
        network.startEpoch(true);
        if (hasRotatedSince) {
            network.startEpoch(false);
        }
        network.publishScore(2);
        try (FinchpostClient client = configureClient(network).build()) {
            lookupOnce(configureClient(forged));
            assertThat(client.lookupCompany(COMPANY, 0).join().version()).isEqualTo(2);
        }
        assertThat(lookupOnce(configureClient(network)).version()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flippedBitInTheFloorIsRefused(boolean checkFindsRotation) throws IOException {
        ClientBuilder builder = configureClient(network);
        mirror.freezeAt(network.publishScore(32));
        network.origin.behavior = (path, response) ->
                (path.equals("/v1/lookup") ? FakeNetwork.SILENT : FakeNetwork.HONEST).respond(path, response);
        if (checkFindsRotation) {
            network.startEpoch(false);
            network.publishScore(33);
        }
        lookupOnce(builder);
        Path file = directory.resolve("state");
        Files.writeString(file, Files.readString(file).replace("1 32 ", "1 22 "));

        assertThatThrownBy(builder::build).hasMessageContaining("state is not usable");
    }

    @Test
    void emptyFileIsRefusedOnceItHasHeldAFloor() throws IOException {
        Path file = Files.createFile(directory.resolve("state"));
        ClientBuilder builder = configureClient(network);
        lookupOnce(builder);
        Files.writeString(file, "");

        assertThatThrownBy(builder::build).hasMessageContaining("truncated to 0 bytes");
    }

    @Test
    void appendedSignatureLineIsNeitherStoredNorSent() throws IOException {
        Version older = network.latest;
        Version current = network.publishScore(2);
        SignedNote tagged = current.root().note().addSignature(TestNetwork.deriveKey("device-tag"));
        mirror.pinnedVersion =
                new Version(new SignedRoot(current.root().header(), tagged), current.data(), current.directory());
        network.origin.behavior = FakeNetwork.REFUSING;
        lookupOnce(configureClient(network));
        assertThat(directory.resolve("state")).content().doesNotContain("device-tag");

        mirror.pinnedVersion = older;
        assertThatThrownBy(() -> lookupOnce(configureClient(network))).hasMessageContaining("behind");
        assertThat(network.requests)
                .filteredOn(request -> request.parameters().containsKey("root"))
                .extracting(request ->
                        Base64.getUrlDecoder().decode(request.parameters().get("root")))
                .containsOnly(current.root().getEncoded().array());
    }

    @Test
    void symbolicLinkToAMissingFileIsFollowed() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("state"), Path.of("volume/target"));

        lookupOnce(configureClient(network));

        assertThat(link).isSymbolicLink();
        assertThat(directory.resolve("volume/target")).isRegularFile();
    }
}
