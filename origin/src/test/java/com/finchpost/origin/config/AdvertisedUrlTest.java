package com.finchpost.origin.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Uses only literals and syntax checks, so nothing is resolved or contacted. */
class AdvertisedUrlTest {
    @Test
    void punycodeMustBeValid() {
        AdvertisedUrl.checkSyntax("https://xn--mnchen-3ya.volunteer.example");
        assertThatThrownBy(() -> AdvertisedUrl.checkSyntax("https://xn--a.volunteer.example"))
                .hasMessageContaining("international domain name");
    }

    @Test
    void ordinaryUrlsPassTheSyntaxCheck() {
        assertThat(List.of(
                        "https://mirror.example",
                        "https://mirror.example:8443/finchpost",
                        "https://[2001:db8::1]",
                        "http://127.0.0.1:8080",
                        "http://localhost"))
                .allSatisfy(AdvertisedUrl::checkSyntax);
    }

    @Test
    void ambiguousOrUnencryptedUrlsAreRefused() {
        for (String url : List.of(
                "http://mirror.example",
                "https://user@mirror.example",
                "https://mirror.example\\@other.example",
                "https://mirror.example/?",
                "https://mirror.example#",
                "https://mirror.example/../path",
                "https://mirror.example:99999",
                "https://2130706433",
                "https://0x7f000001",
                "https://0177.0.0.1",
                "https://127.1",
                "ftp://mirror.example")) {
            assertThatThrownBy(() -> AdvertisedUrl.checkSyntax(url), url).isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void portThatBrowsersBlockIsRefused() {
        assertThatThrownBy(() -> AdvertisedUrl.checkSyntax("https://mirror.example:10080"))
                .hasMessageContaining("browsers block");
    }

    @Test
    void privateAddressesAreRefused() {
        for (String host : List.of(
                "127.0.0.1",
                "10.0.0.1",
                "192.168.1.1",
                "[::1]",
                "[fd00::1]",
                "[::ffff:7f00:1]",
                "localhost",
                "a.localhost")) {
            assertThatThrownBy(() -> AdvertisedUrl.checkPublic("https://" + host), host)
                    .hasMessageContaining("private address");
        }
    }
}
