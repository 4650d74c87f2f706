package com.finchpost.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.policy.PolicyAction;
import com.finchpost.client.policy.PolicyEvent;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DecisionVectorsTest {
    private static final Path VECTOR_FILE = Path.of("../test-vectors/decisions.json");

    @Test
    void policyMakesTheRecordedDecisions() throws IOException {
        String json =
                Json.encodeIndented(DecisionVectors.listVectors()).replaceAll("(\\[|\",) \"", "$1\n    \"") + "\n";
        if (Boolean.getBoolean("finchpost.update-vectors")) {
            Files.writeString(VECTOR_FILE, json);
        }
        assertThat(VECTOR_FILE).hasContent(json);
        Stream.of(
                        PolicyEvent.class,
                        PolicyEvent.SearchEvent.class,
                        PolicyEvent.AttemptEvent.class,
                        PolicyAction.class,
                        PolicyAction.SearchAction.class)
                .flatMap(type -> Stream.of(type.getPermittedSubclasses()))
                .filter(Class::isRecord)
                .forEach(type -> assertThat(json).contains(" " + type.getSimpleName() + " "));
    }

    @Test
    void manualListsEveryParameter() throws IOException {
        String manual = Files.readString(Path.of("../docs/design/selection.md"));
        Json.MAPPER
                .valueToTree(PolicyParameters.DEFAULT)
                .forEachEntry((name, value) ->
                        assertThat(manual).contains(String.format(Locale.ROOT, "| `%s` | %,d", name, value.asInt())));
    }
}
