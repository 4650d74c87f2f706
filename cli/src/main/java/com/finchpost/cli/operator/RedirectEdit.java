package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.ReasonOption;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.store.bulk.InputRules;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A company's redirect record as it was read. An edit applies only if nobody has changed it since. */
record RedirectEdit(CompanyId company, @Nullable String storedValue) {
    static RedirectEdit fetchRecord(RecordClient client, String input) throws IOException, InterruptedException {
        CompanyId company = InputRules.DEFAULT.parseCompany(input);
        InputRules.DEFAULT.checkPut(company, Redirect.KEY);
        return new RedirectEdit(company, client.fetchRedirect(company));
    }

    /**
     * Returns the transaction that deletes {@code company}, but keeps its seller rules. Throws {@link
     * IllegalArgumentException} for an alias, whose deletion would leave the reviews that it shows, and for rules before log format 6.
     */
    static Transaction createCompanyTakedown(RecordClient client, CompanyId company)
            throws IOException, InterruptedException {
        Operation deletion = Operation.ofDeleteCompany(company.toString());
        int logFormat = client.fetchLogFormat();
        String value = logFormat >= LogFormat.ALIASES ? client.fetchRedirect(company) : null;
        return switch (Redirect.decode(value)) {
            case null -> Transaction.of(deletion);
            case Redirect.Alias(String target) ->
                throw new IllegalArgumentException(
                        "%s is an alias of %s; take that company down, or use 'finchpost alias remove'; nothing was changed"
                                .formatted(company, target));
            case Redirect.Marketplace _
            when logFormat < LogFormat.TAKEDOWN_RECORDS ->
                throw new IllegalArgumentException(
                        ("%s has seller rules, which would end its takedown in log format %d; run 'finchpost marketplace remove' first,"
                                        + " and set them again once every origin node is upgraded; nothing was changed")
                                .formatted(company, logFormat));
            case Redirect.Marketplace rules ->
                new Transaction(
                        null,
                        List.of(new Precondition(deletion.company(), Redirect.KEY, null, value)),
                        List.of(deletion, Operation.ofPut(deletion.company(), Redirect.KEY, rules.encode())));
        };
    }

    @Nullable
    Redirect decodeValue() {
        return Redirect.decode(storedValue);
    }

    /** Returns the transaction that stores {@code redirect}, or deletes the record for null. */
    Transaction createTransaction(@Nullable Redirect redirect, ReasonOption reason) {
        String name = company.toString();
        return reason.addReason(new Transaction(
                null,
                List.of(new Precondition(name, Redirect.KEY, storedValue == null ? false : null, storedValue)),
                List.of(
                        redirect == null
                                ? Operation.ofDelete(name, Redirect.KEY)
                                : Operation.ofPut(name, Redirect.KEY, redirect.encode()))));
    }
}
