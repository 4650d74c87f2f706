package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.origin.admin.RecordClient;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class AliasUpgradeTest {
    @Test
    void aliasCanBeNeitherPreparedNorWrittenBeforeItsLogFormat(@TempDir Path directory) throws Exception {
        CompanyId alias = CompanyId.parse("alias.example");
        Transaction put = Transaction.of(Operation.ofPut("alias.example", "redirect", "alias shop.example"))
                .withId("alias");
        try (OriginCluster cluster = OriginCluster.start(directory, 3);
                RecordClient client = new RecordClient(cluster.adminConfig)) {
            cluster.restartMajorityInLogFormat(LogFormat.ALIASES - 1);

            assertThatThrownBy(() -> client.fetchRedirect(alias)).hasMessageContaining("upgraded to this release");
            assertThat(cluster.sendWrite("origin-0", cluster.adminConfig.token(), put)
                            .getBodyText())
                    .contains("needs log format " + LogFormat.ALIASES);

            cluster.startNode("origin-2");
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> client.fetchRedirect(alias) == null);
        }
    }
}
