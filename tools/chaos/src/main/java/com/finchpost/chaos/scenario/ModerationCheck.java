package com.finchpost.chaos.scenario;

import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.origin.moderation.AuditEntry;
import com.finchpost.origin.moderation.AuditTrail;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks that a restore keeps what no signed record shows: the audit trail, company names and takedowns. */
final class ModerationCheck {
    private final ScenarioRun run;
    private final RecordApi.CompanyKey removedKey;
    private final long startVersion;

    /** Makes a takedown. It deletes what it puts, so the history needs no record of it. */
    ModerationCheck(ScenarioRun run) throws IOException, InterruptedException {
        this.run = run;
        removedKey = new RecordApi.CompanyKey("takedown-" + HistoryWriter.readTime() + ".example", "review/removed");
        var takedown = Transaction.of(
                Operation.ofPut(removedKey.company(), removedKey.key(), "text"),
                Operation.ofDelete(removedKey.company(), removedKey.key()));
        startVersion = Objects.requireNonNull(
                run.cluster.writeTransactions(List.of(takedown)).getFirst().version());
    }

    /** Reads the restored origin, which must have everything from the takedown through {@code lastVersion}. */
    void checkRestoredOrigin(long lastVersion) throws IOException, InterruptedException {
        try (RecordClient client = new RecordClient(run.cluster.getAdminConfig())) {
            Map<String, Long> versionById = new HashMap<>();
            Set<String> writtenCompanies = new HashSet<>();
            for (var position = new AuditTrail.Position(0, 0); position != null; ) {
                AuditTrail.Page page = client.fetchAuditPage(position, null);
                for (AuditEntry entry : page.entries()) {
                    versionById.put(entry.id(), entry.version());
                    entry.operations().forEach(operation -> writtenCompanies.add(operation.company()));
                }
                position = page.next();
            }
            run.history.appendEvent(new Event.AuditTrailRead(startVersion, lastVersion, versionById));

            // A ledger company keeps its records, and only the log has its name.
            writtenCompanies.removeIf(company -> !company.startsWith("ledger-"));
            int ledgerCount = writtenCompanies.size();
            client.openExport().records().forEachRemaining(record -> writtenCompanies.remove(record.company()));
            run.requireCondition(
                    "a restore keeps company names",
                    ledgerCount > 0 && writtenCompanies.isEmpty(),
                    "of " + ledgerCount + " companies, the export does not name " + writtenCompanies);
            run.requireCondition(
                    "a restore keeps takedowns",
                    client.selectRemovedKeys(List.of(removedKey)).contains(removedKey),
                    removedKey + " can be written again");
        }
    }
}
