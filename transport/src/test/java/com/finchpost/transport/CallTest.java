package com.finchpost.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CallTest {
    @Test
    void repeatedHeadersAreJoinedOnlyIfTheyAreLists() {
        Call call = new Call(HttpRequest.get("https://mirror.example/"), "/");
        List<Map.Entry<CharSequence, CharSequence>> fields = List.of(
                Map.entry("Alt-Svc", "a"),
                Map.entry("Date", "a"),
                Map.entry("Link", "a"),
                Map.entry("alt-svc", "b"),
                Map.entry("date", "b"),
                Map.entry("link", "b"));
        call.receiveHeaders(200, fields.iterator());
        call.complete();

        assertThat(call.result.join().headers()).isEqualTo(Map.of("alt-svc", "a, b", "date", "a", "link", "a, b"));
    }
}
