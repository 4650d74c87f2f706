package com.finchpost.protocol.redirect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ResolutionTest {
    record Vector(
            String name,
            String address,
            Map<String, String> redirects,
            @Nullable String owner,
            @Nullable String seller,
            @Nullable String company) {}

    @Test
    void addressesResolveAsInTheSharedVectors() throws IOException {
        Path file = Path.of(System.getProperty("finchpost.home"), "test-vectors/redirects.json");
        for (Vector vector : Json.decode(Files.readAllBytes(file), Vector[].class)) {
            if (vector.company() == null) {
                assertThatIllegalArgumentException()
                        .as(vector.name())
                        .isThrownBy(() -> Resolution.resolveAddress(vector.address(), vector.redirects()));
                continue;
            }
            Resolution resolution = Resolution.resolveAddress(vector.address(), vector.redirects());
            assertThat(resolution)
                    .as(vector.name())
                    .extracting(Resolution::owner, Resolution::seller, Resolution::company)
                    .containsExactly(vector.owner(), vector.seller(), vector.company());
            assertThat(CompanyId.parse(resolution.company())).hasToString(vector.company());
        }
    }

    @Test
    void writeOfAMalformedRedirectNamesTheCause() {
        Map.of(
                        "alias www.shop.example", "must be spelled 'shop.example'",
                        "alias https://shop.example", "not a normalised host name",
                        "sellers /stores/*", "needs {seller} exactly once",
                        "sellers stores/{seller}", "must start with '/'")
                .forEach((value, cause) -> assertThatIllegalArgumentException()
                        .isThrownBy(() -> Operation.ofPut("a.example", Redirect.KEY, value)
                                .toMutation())
                        .withMessageContaining(cause));
    }

    @Test
    void checkOfIneffectiveRulesNamesTheCause() {
        Map.of(
                        "sellers /product/{seller}_*.html", "not a whole segment or value",
                        "sellers /shop?tab=a*&id={seller}", "not a whole segment or value",
                        "sellers /shop?{seller}", "matches no URL",
                        "sellers /shop?id=1&id={seller}", "matches no URL",
                        "sellers /store/{seller} /store/feedback/{seller}.html", "is unreachable")
                .forEach((value, cause) -> assertThatIllegalArgumentException()
                        .isThrownBy(() -> Redirect.checkRules(value))
                        .withMessageContaining(cause));
    }

    @Test
    void effectiveRulesCanReplaceStoredIneffectiveOnes() {
        String rules = "sellers /store/feedback/{seller}.html /store/{seller} /store/{seller}/items /*/a%2Ab/{seller}/*"
                + " /*?tab=*&id={seller}&page=* /shop;id={seller}";
        Transaction replacement = new Transaction(
                null,
                List.of(new Precondition("a.example", Redirect.KEY, null, "sellers /shop?{seller}")),
                List.of(Operation.ofPut("a.example", Redirect.KEY, rules)));

        Redirect.checkRules(rules);
        assertThat(replacement.toMutations()).hasSize(1);
    }
}
