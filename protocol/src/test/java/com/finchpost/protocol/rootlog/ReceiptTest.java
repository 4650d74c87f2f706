package com.finchpost.protocol.rootlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ClientConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Receipts that {@code lookup --receipt} wrote: format 1 in release 0.6.0, and format 2 for a seller under an alias. */
class ReceiptTest {
    @Test
    void releasedFormatVerifiesWithoutAResolution() throws Exception {
        assertThat(verifyReceipt(readFixture("format-1.json")).resolution()).isNull();
    }

    @Test
    void receiptProvesTheRecordsThatLeadToItsCompany() throws Exception {
        Receipt.Contents contents = verifyReceipt(readFixture("format-2.json"));

        assertThat(contents.resolution().dependencies())
                .containsExactly("markt.example", "market.example", "market.example~acme");
        assertThat(contents.score().findFirstValue()).contains(Bytes.ofUtf8("1.2"));
    }

    @ParameterizedTest
    @CsvSource({
        "markt.example/stores/acme, markt.example/stores/other",
        "markt.example/stores/acme, markt.example/help",
        "markt.example, other.example",
        "market.example~acme, market.example",
        "/stores/, /shops/"
    })
    void receiptWithAnotherAddressCompanyOrRuleIsInvalid(String original, String replacement) throws IOException {
        String changed = readFixture("format-2.json").replace(original, replacement);

        assertThatThrownBy(() -> verifyReceipt(changed)).isInstanceOf(VerificationException.class);
    }

    private static Receipt.Contents verifyReceipt(String json) throws IOException, VerificationException {
        return Json.MAPPER
                .readValue(json, Receipt.class)
                .verify(Json.MAPPER.readValue(readFixture("client.json"), ClientConfig.class));
    }

    private static String readFixture(String name) throws IOException {
        return Files.readString(Path.of("src/test/resources/receipts", name));
    }
}
