package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.finchpost.origin.admin.RecordApi;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.store.bulk.ImportRecord;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges a sorted dump with an export, one key at a time. Not thread-safe. */
final class RecordComparison {
    private final Iterator<ImportRecord> dump;
    private final Iterator<RecordApi.ExportedRecord> export;
    private final Consumer<String> nameListener;

    /** The targets of the stored aliases that the dump does not replace. */
    private final Map<Hash, String> targetsByAlias = new HashMap<>();

    /** By the hash of a host, one of its sellers to which the dump adds a record. */
    private final Map<Hash, String> sellersByHost = new HashMap<>();

    private @Nullable ImportRecord nextDumped;
    private @Nullable StoredRecord nextStored;
    private @Nullable CompanyId company;
    private boolean isCompanyInDump;

    /** One key whose values differ. A null value is an absent record. */
    record Difference(
            CompanyId company,
            String key,
            @Nullable String storedValue,
            @Nullable String dumpValue) {
        Operation toOperation() {
            return dumpValue == null ? toDelete() : Operation.ofPut(company.toString(), key, dumpValue);
        }

        Operation toDelete() {
            return Operation.ofDelete(company.toString(), key);
        }

        /** Replaces the stored value of a deleted record, which its delete does not need, with a digest. */
        Difference toDigestedDelete() {
            return new Difference(company, key, digestValue(requireNonNull(storedValue)), null);
        }

        /** Returns whether this adds the value that {@code digestedDelete} removes. */
        boolean addsValueOf(Difference digestedDelete) {
            return dumpValue != null && digestValue(dumpValue).equals(digestedDelete.storedValue);
        }

        private static String digestValue(String value) {
            return Hash.digest(value.getBytes(StandardCharsets.UTF_8)).toBase64();
        }

        boolean isMissingReview() {
            return storedValue == null && key.startsWith(CompanyKeys.REVIEW_PREFIX);
        }

        /** Names the changed record in a refusal. A delete has only the transaction's {@code if_unchanged_since}. */
        Optional<Precondition> toPrecondition() {
            return dumpValue == null
                    ? Optional.empty()
                    : Optional.of(
                            new Precondition(company.toString(), key, storedValue == null ? false : null, storedValue));
        }

        RecordApi.CompanyKey toCompanyKey() {
            return new RecordApi.CompanyKey(company.toString(), key);
        }

        /** Returns the size that counts towards a transaction's limit. */
        int countBytes() {
            return 2 * (Hash.BYTES + Utf8.encodedLength(key))
                    + Utf8.encodedLength(Strings.nullToEmpty(storedValue))
                    + Utf8.encodedLength(Strings.nullToEmpty(dumpValue));
        }
    }

    private record StoredRecord(CompanyId company, RecordKey key, String value) {}

    /** @param nameListener gets the dump's name of each company that the export has only by hash */
    RecordComparison(
            Iterator<ImportRecord> dump, Iterator<RecordApi.ExportedRecord> export, Consumer<String> nameListener) {
        this.dump = dump;
        this.export = export;
        this.nameListener = nameListener;
        advanceDump();
        advanceExport();
    }

    boolean hasNext() {
        return nextDumped != null || nextStored != null;
    }

    /** Consumes the lowest key of either side, and returns null if both have the same value for it. */
    @Nullable
    Difference compareNext() {
        RecordKey key =
                nextDumped == null || (nextStored != null && nextStored.key().compareTo(nextDumped.key()) < 0)
                        ? requireNonNull(nextStored).key()
                        : nextDumped.key();
        CompanyId current = identifyCompany(key.partitionHash());
        String storedValue = null;
        if (nextStored != null && nextStored.key().equals(key)) {
            storedValue = nextStored.value();
            advanceExport();
        }
        String dumpValue = null;
        while (nextDumped != null && nextDumped.key().equals(key)) {
            // The first of a key's duplicates is the dump's last line, which wins as in an import.
            dumpValue = dumpValue == null ? nextDumped.value().toUtf8() : dumpValue;
            advanceDump();
        }
        // A database need not know the aliases and rules that moderators manage by command.
        boolean isUnlistedRedirect = dumpValue == null && key.sortKey().equals(Redirect.SORT_KEY);
        if (isUnlistedRedirect && Redirect.decode(storedValue) instanceof Redirect.Alias(String target)) {
            targetsByAlias.put(current.partitionHash(), target);
            // The origin would refuse the puts under the alias, but accept the deletes of their copies at the target.
            checkArgument(
                    !isCompanyInDump,
                    "the dump has records of %s, which is an alias of %s; list them under %s, or remove the alias",
                    current,
                    target,
                    target);
            checkAliasSellers(current.partitionHash());
        }
        String name = current.name();
        if (storedValue == null && name != null && SellerName.isSeller(name)) {
            Hash host = RecordKey.hashPartition(SellerName.extractHost(name));
            sellersByHost.putIfAbsent(host, name);
            checkAliasSellers(host);
        }
        return isUnlistedRedirect || Objects.equals(storedValue, dumpValue)
                ? null
                : new Difference(current, key.sortKey().toUtf8(), storedValue, dumpValue);
    }

    /** A seller of an alias is refused like the alias. Either can come first in the order of keys. */
    private void checkAliasSellers(Hash host) {
        String seller = sellersByHost.get(host);
        String target = targetsByAlias.get(host);
        checkArgument(
                seller == null || target == null,
                "the dump has records of %s, whose host is an alias of %s; list them under that host's seller, or remove the alias",
                seller,
                target);
    }

    /** When a company's first key is consumed, each side that has the company is at its first record of it. */
    private CompanyId identifyCompany(Hash hash) {
        if (company == null || !company.partitionHash().equals(hash)) {
            CompanyId stored =
                    nextStored != null && nextStored.key().partitionHash().equals(hash) ? nextStored.company() : null;
            isCompanyInDump =
                    nextDumped != null && nextDumped.key().partitionHash().equals(hash);
            String dumpName = isCompanyInDump
                    ? Strings.emptyToNull(requireNonNull(nextDumped).name())
                    : null;
            if (stored != null && stored.name() == null && dumpName != null) {
                nameListener.accept(dumpName);
            }
            company = stored != null && dumpName == null ? stored : new CompanyId(hash, dumpName);
        }
        return company;
    }

    private void advanceDump() {
        nextDumped = dump.hasNext() ? dump.next() : null;
    }

    private void advanceExport() {
        if (!export.hasNext()) {
            nextStored = null;
            return;
        }
        RecordApi.ExportedRecord record = export.next();
        boolean hasSameName = nextStored != null
                && record.company() != null
                && record.company().equals(nextStored.company().name());
        CompanyId owner = hasSameName ? requireNonNull(nextStored).company() : record.parseCompany();
        nextStored = new StoredRecord(
                owner, new RecordKey(owner.partitionHash(), Bytes.ofUtf8(record.key())), record.value());
    }
}
