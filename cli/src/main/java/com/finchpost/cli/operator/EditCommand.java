package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.client.write.WriteClient;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.write.Guard;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.finchpost.transport.EventLoops;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** A command that commits one transaction and reports its outcome. */
abstract class EditCommand extends PrintingCommand {
    final void commitTransaction(AdminOptions admin, Transaction transaction, String confirmation)
            throws IOException, InterruptedException {
        commitTransaction(admin, transaction, confirmation, Guard.DEFAULTS, "look the company up before you repeat it");
    }

    final void commitTransaction(
            AdminOptions admin, Transaction transaction, String confirmation, Set<Guard> guards, String retryAdvice)
            throws IOException, InterruptedException {
        WriteResult result = sendTransaction(admin, transaction, guards);
        String reason = transaction
                .findFailedPrecondition(result)
                .map(EditCommand::describeFailure)
                .or(() -> Guard.TAKEDOWNS
                        .findRefusedOperation(transaction, result)
                        .map(put -> "'%s' of %s was taken down (--allow-reused-id accepts it)"
                                .formatted(put.key(), CompanyId.parse(put.company()))))
                .or(() -> Guard.EMPTY_COMPANIES
                        .findRefusedOperation(transaction, result)
                        .map(delete -> CompanyId.parse(delete.company())
                                + " had no score or review; check the spelling and the subdomain"
                                + " (if an earlier edit removed them, they now stay removed)"))
                .orElse(result.reason());
        switch (result.outcome()) {
            case ACKNOWLEDGED -> {
                if (reason != null) {
                    printNotice(reason);
                }
                getOutput()
                        .printf(
                                "%s in version %d.%nFollow it with: finchpost review spread --config %s %2$d%n",
                                confirmation, result.version(), admin.file);
            }
            case REFUSED -> throw new IllegalArgumentException(reason + "; nothing was changed");
            case UNKNOWN -> throw new IOException("the edit may or may not apply; " + retryAdvice + ": " + reason);
        }
    }

    static WriteResult sendTransaction(AdminOptions admin, Transaction transaction, Set<Guard> guards)
            throws IOException, InterruptedException {
        try (EventLoops eventLoops = EventLoops.create(1);
                WriteClient client = WriteClient.create(
                        admin.readConfig(), eventLoops, WriteClient.DEFAULT_RETRY_DURATION, guards)) {
            return client.writeTransactions(List.of(transaction)).getFirst();
        }
    }

    /** A missing review is often named by its database id, while its record has the converted id. */
    static String describeFailure(Precondition precondition) {
        String key = precondition.key();
        boolean mayNeedConversion = Boolean.TRUE.equals(precondition.exists())
                && key.startsWith(CompanyKeys.REVIEW_PREFIX)
                && AscendingIds.isConvertible(key)
                && !AscendingIds.isConverted(key);
        return precondition.describeFailure()
                + (mayNeedConversion
                        ? " ('finchpost lookup' shows the keys; a database's id may need --ascending-ids)"
                        : "");
    }
}
