package com.finchpost.origin.state;

import static com.finchpost.fuzz.Oracles.tryDecode;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.finchpost.fuzz.Seeds;
import com.finchpost.origin.control.AuditResult;
import com.finchpost.origin.control.ControlCommand;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.control.RegisterMirror;
import com.finchpost.origin.control.SplitCommand;
import com.finchpost.origin.control.Tokens;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.enrolment.MirrorStatement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class LogEntryFuzzTest {
    static Stream<byte[]> listEntries() {
        String tokenHash = Tokens.hashToken("token");
        DirectoryEntry mirror = Seeds.MIRROR;
        Stream<ControlCommand> commands = Stream.of(
                new ControlCommand.RotateKey(
                        new KeyEpoch(Seeds.NETWORK.trustRoot().getEncoded().toUtf8(), "AAAA")),
                new ControlCommand.SetOrigins(List.of(mirror.toAddress())),
                new ControlCommand.RecordAudits(
                        List.of(new AuditResult(mirror.id(), mirror.url(), mirror.status(), "audit passed")), 1),
                new ControlCommand.AssignShards(Map.of(mirror.id(), mirror.shards()), 32),
                new SplitCommand.RequestSplit(32, 1),
                new SplitCommand.RecordOutdatedMirrors(List.of(mirror.id())),
                new SplitCommand.ExecuteSplit(32),
                new SplitCommand.CancelSplit(),
                new RegisterMirror(
                        new MirrorStatement(mirror.id(), mirror.key(), mirror.url(), mirror.region(), 1, 40, 1, null),
                        tokenHash,
                        16,
                        mirror.shards(),
                        1),
                new OperatorCommand.AddCredential(new Credential("moderator", Credential.Role.MODERATOR, tokenHash)),
                new OperatorCommand.AddInvitation(new InvitationRecord("volunteer", tokenHash, 1, 1)),
                new OperatorCommand.RevokeMirror(mirror.id()),
                new OperatorCommand.SetDelisted(mirror.id(), true, 1));
        return Stream.<LogEntry>concat(
                        Stream.of(
                                new LogEntry.Transactions(
                                        tokenHash, List.of(EncodedTransaction.of("id-1", Seeds.TRANSACTION))),
                                new LogEntry.IdentifiedControl(
                                        Seeds.HASH, new LogEntry.Control(tokenHash, new SplitCommand.CancelSplit())),
                                new LogEntry.Seal(1, 2, Seeds.HASH)),
                        commands.map(command -> new LogEntry.Control(tokenHash, command)))
                .flatMap(entry -> entry instanceof LogEntry.Transactions batch
                        ? Stream.of(
                                batch.encode(), ShardedTransactions.of(batch, 4).encode())
                        : Stream.of(entry.encode()));
    }

    @MethodSource("listEntries")
    @FuzzTest
    void fuzzLogEntry(byte[] input) {
        tryDecode(input, LogEntry::decode)
                .ifPresent(entry -> assertEquals(
                        Optional.of(toPlainEntry(entry)),
                        tryDecode(entry.encode(), LogEntry::decode).map(LogEntryFuzzTest::toPlainEntry)));
    }

    private static LogEntry toPlainEntry(LogEntry entry) {
        return entry instanceof ShardedTransactions sharded
                ? new LogEntry.Transactions(sharded.tokenHash(), sharded.transactions())
                : entry;
    }
}
