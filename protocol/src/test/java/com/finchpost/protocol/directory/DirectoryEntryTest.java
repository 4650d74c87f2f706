package com.finchpost.protocol.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DirectoryEntryTest {
    private static final DirectoryEntry MIRROR = new DirectoryEntry(
            "m", "europe", "https://m.example", 40, DirectoryEntry.Status.ONLINE, "key", "owner", 2, List.of(0, 1));

    @Test
    void entryWithoutTheRoleKeepsItsSignedBytes() {
        assertThat(Json.encodeLine(MIRROR))
                .isEqualTo("{\"id\":\"m\",\"region\":\"europe\",\"url\":\"https://m.example\",\"weight\":40,"
                        + "\"status\":\"online\",\"key\":\"key\",\"operator\":\"owner\",\"shard_count\":2,"
                        + "\"shards\":[0,1]}");
    }

    @Test
    void shieldKeepsItsRoleThroughUpdatesAndEncoding() {
        DirectoryEntry shield = MIRROR.toShield()
                .withStatus(DirectoryEntry.Status.OFFLINE)
                .withShards(List.of(0))
                .withShardCount(4);

        assertThat(Json.encodeLine(shield)).contains("\"weight\":0").endsWith("\"shield\":true}");
        assertThat(DirectoryEntry.decode(Bytes.wrap(Json.encode(shield))).isShield())
                .isTrue();
        assertThat(DirectoryEntry.decode(Bytes.wrap(Json.encode(MIRROR))).isShield())
                .isFalse();
    }
}
