package com.finchpost.cli.terminal;

import com.finchpost.store.bulk.InputRules;
import picocli.CommandLine.Option;

/** The flags of every command that reads records or edits; see docs/guides/moderator.md. */
public final class InputOptions {
    @Option(names = "--allow-any-key", description = "Accept keys other than score and review/ID.")
    private boolean allowAnyKey;

    @Option(names = "--allow-any-value", description = "Accept a review or score of any form.")
    private boolean allowAnyValue;

    @Option(names = "--allow-dotless-company", description = "Accept host names without a dot.")
    private boolean allowDotlessCompany;

    @Option(
            names = "--allow-merged-companies",
            description = "Treat a URL with a path as its HOST, and www.HOST as HOST even where they conflict.")
    private boolean allowMergedCompanies;

    @Option(
            names = "--allow-unordered-ids",
            description = "Accept review ids that sort oldest first, at random, or as 10, 7, 9.")
    private boolean allowUnorderedIds;

    @Option(
            names = "--ascending-ids",
            description = "Review ids grow over time: convert them so that the newest sorts first.")
    private boolean ascendingIds;

    public InputRules toRules() {
        return new InputRules(
                allowAnyKey, allowAnyValue, allowDotlessCompany, allowMergedCompanies, allowUnorderedIds, ascendingIds);
    }
}
