package com.finchpost.store.bulk;

import com.finchpost.files.LineErrors;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.redirect.AliasKeys;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.RecordKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks an input's aliases as the origin checks a write's, and derives their {@link AliasKeys} entries. Thread-safe. */
final class AliasCollector {
    private final Map<Hash, Line> linesByCompany = new ConcurrentHashMap<>();
    /** By the hash of a marketplace, the number of the first line of one of its sellers. */
    private final Map<Hash, Long> sellerLinesByHost = new ConcurrentHashMap<>();

    private final LineErrors errors;

    /** The last line with a company's redirect. {@code target} is null unless that is an alias. */
    private record Line(long number, @Nullable Hash target) {}

    AliasCollector(LineErrors errors) {
        this.errors = errors;
    }

    void addRecord(ImportRecord record) {
        if (SellerName.isSeller(record.name())) {
            sellerLinesByHost.merge(
                    RecordKey.hashPartition(SellerName.extractHost(record.name())), record.lineNumber(), Math::min);
        }
        if (record.key().sortKey().equals(Redirect.SORT_KEY)) {
            linesByCompany.merge(
                    record.key().partitionHash(),
                    new Line(record.lineNumber(), AliasKeys.findTarget(record.value())),
                    (left, right) -> left.number() > right.number() ? left : right);
        }
    }

    Set<Hash> getCompanies() {
        return linesByCompany.keySet();
    }

    /** The remaining methods need every record to have been added. */
    void checkChains() {
        linesByCompany.values().forEach(line -> {
            Line next = line.target() == null ? null : findAlias(line.target());
            if (next != null) {
                errors.addError(
                        line.number(),
                        "line %d: the alias's target is an alias on line %d; name the company that has the records"
                                .formatted(line.number(), next.number()));
            }
        });
    }

    /** Reports one line of each alias that has sellers. */
    void checkSellers() {
        sellerLinesByHost.forEach((host, lineNumber) -> {
            Line alias = findAlias(host);
            if (alias != null) {
                errors.addError(
                        lineNumber,
                        "line %d: its seller's host is an alias on line %d, so no page would show it; name that host's sellers after the alias's target"
                                .formatted(lineNumber, alias.number()));
            }
        });
    }

    /** Reports a record of a company that is an alias. */
    void checkRecord(ImportRecord record) {
        Line alias = findAlias(record.key().partitionHash());
        if (alias != null && !record.key().sortKey().equals(Redirect.SORT_KEY)) {
            errors.addError(
                    record.lineNumber(),
                    "line %d: its company is an alias on line %d, so no lookup would show it; move it to the alias's target"
                            .formatted(record.lineNumber(), alias.number()));
        }
    }

    /** Returns the entries in key order. */
    List<ImportRecord> listEntries() {
        return linesByCompany.entrySet().stream()
                .<ImportRecord>mapMulti((entry, records) -> {
                    Hash target = entry.getValue().target();
                    if (target != null) {
                        var put = AliasKeys.createEntry(entry.getKey(), target);
                        records.accept(new ImportRecord(put.key(), 0, "", "", put.value()));
                    }
                })
                .sorted()
                .toList();
    }

    private @Nullable Line findAlias(Hash company) {
        Line line = linesByCompany.get(company);
        return line == null || line.target() == null ? null : line;
    }
}
