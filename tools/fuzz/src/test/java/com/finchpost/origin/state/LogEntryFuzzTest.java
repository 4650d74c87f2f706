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
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.enrolment.MirrorStatement;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class LogEntryFuzzTest {
    /** Written by release 0.6.0. */
    private static final String SHARDED_ENTRY =
            "AQQFdG9rZW4EuwhHJAIAhAMAD1lGPGBsWw5dPagfNuP3wXWsIwxg51whRM47dSJHYHwFc2NvcmXoB3RleHQgAQhyZXZpZXcv"
                    + "MQIAFGRcGDyqUgYAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACEhAunvsh90Dkh/UptEm7EZfEDzbkQ/q/2PABSg5exRqMWM"
                    + "AAAAcgFhTp+VdoeP7WSl3fMIwJSYEk8nuWRm5u/cinWH5eENEiYBD1lGPGBsWw5dPagfNuP3wXWsIwxg51whRM47dSJHYHwF"
                    + "c2NvcmUBAgAOAWLVTLj7mDSCyNqrjh6VnLzxLD9eaqCbYM+oeqA72gagoQABAA==";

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
                new ControlCommand.RaiseWeights(Map.of(mirror.key(), 11), 1),
                new OperatorCommand.SetDelisted(mirror.id(), true, 1));
        Stream<LogEntry> entries = Stream.concat(
                Stream.of(
                        new LogEntry.Transactions(tokenHash, List.of(EncodedTransaction.of("id-1", Seeds.TRANSACTION))),
                        new LogEntry.IdentifiedControl(
                                Seeds.HASH, new LogEntry.Control(tokenHash, new SplitCommand.CancelSplit())),
                        new LogEntry.Seal(1, 2, Seeds.HASH)),
                commands.map(command -> new LogEntry.Control(tokenHash, command)));
        return Stream.concat(
                entries.map(LogEntry::encode), Stream.of(Base64.getDecoder().decode(SHARDED_ENTRY)));
    }

    @MethodSource("listEntries")
    @FuzzTest
    void fuzzLogEntry(byte[] input) {
        tryDecode(input, LogEntry::decode)
                .ifPresent(entry -> assertEquals(Optional.of(entry), tryDecode(entry.encode(), LogEntry::decode)));
    }
}
