package com.finchpost.cli.client;

import static java.util.Objects.requireNonNull;

import com.finchpost.cli.terminal.TakedownOptions;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.write.Operation;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What the {@code delete_company} operations of a file will remove. No precondition can express that. */
final class CompanyDeletions {
    private final Map<Hash, RecordApi.CompanySummary> summaries = new HashMap<>();
    private final Map<Long, CompanyId> emptyCompanyByLine = new HashMap<>();

    /** Asks the origin about each company, unless {@code edits} deletes none. */
    CompanyDeletions(AdminConfig config, EditFile edits) throws IOException, InterruptedException {
        if (edits.getDeletedCompanies().isEmpty()) {
            return;
        }
        try (RecordClient client = new RecordClient(config)) {
            for (CompanyId company : edits.getDeletedCompanies()) {
                summaries.put(company.partitionHash(), client.fetchCompany(company));
            }
            if (client.fetchGuardSupport()) {
                // The origin refuses the deletion of an empty company.
                return;
            }
        }
        Map<Hash, Boolean> hasRecords =
                new HashMap<>(Maps.transformValues(summaries, summary -> summary.recordCount() > 0));
        edits.iterateEdits().forEachRemaining(edit -> {
            for (Operation operation : edit.transaction().operations()) {
                CompanyId company = CompanyId.parse(operation.company());
                if (operation.op() == Operation.Kind.PUT) {
                    hasRecords.replace(company.partitionHash(), true);
                } else if (operation.op() == Operation.Kind.DELETE_COMPANY
                        && !hasRecords.replace(company.partitionHash(), true, false)) {
                    emptyCompanyByLine.put(edit.lineNumber(), company);
                }
            }
        });
    }

    void confirmTakedown(TakedownOptions options, long deleteCount) throws IOException {
        long recordCount = summaries.values().stream()
                .mapToLong(RecordApi.CompanySummary::recordCount)
                .sum();
        options.confirmTakedown(
                recordCount,
                deleteCount,
                (recordCount + deleteCount) + " records"
                        + (summaries.isEmpty() ? "" : ", including all of " + summaries.size() + " company(ies)"));
    }

    /** Returns a company that had no records when line {@code lineNumber} deleted it in {@code version}. */
    Optional<CompanyId> findEmptyCompany(long lineNumber, long version) {
        // An earlier version is the outcome of an earlier run with the same ids, which is what emptied the company.
        return Optional.ofNullable(emptyCompanyByLine.get(lineNumber))
                .filter(company -> version
                        > requireNonNull(summaries.get(company.partitionHash())).version());
    }
}
