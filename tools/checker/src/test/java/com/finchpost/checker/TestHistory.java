package com.finchpost.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/** Builds a small correct history, to which a test adds one anomaly. Its times are in seconds. */
final class TestHistory {
    static final String COMPANY = "shop.example";

    private final KeyPair offlineKey = generateKey();
    private KeyPair onlineKey = generateKey();
    private long epoch = 1;
    private final List<Event> events = new ArrayList<>();
    private final ReplayTree tree = new ReplayTree(4);
    private final ReplayTree directory = new ReplayTree(0);

    /** Version 1, signed at 10 s, has a=1 and b=1, and removes the imported r=0. */
    final String firstRoot;

    /** Version 2, signed at 20 s, has a=2, b=2 and the ledger records of both writes. */
    final String secondRoot;

    TestHistory() {
        addEvent(new Event.Start(Event.FORMAT, 0, signTrustRoot(), true, 0));
        parseRows("m1=url m2=url").forEach(row -> directory.setRecord("mirror", row.key(), row.value()));
        addEvent(new Event.Import(COMPANY, "r", Value.of("r=0".getBytes(UTF_8))));
        addWrite("first", 10, Event.Outcome.ACKNOWLEDGED, 1, "a=1 b=1 first=1");
        firstRoot = signRoot(1, 10);
        addWrite("second", 20, Event.Outcome.ACKNOWLEDGED, 2, "a=2 b=2 second=2");
        secondRoot = signRoot(2, 20);
        addEvent(new Event.Write("removal", toMicros(9), List.of(), List.of(new Event.Operation(COMPANY, "r", null))));
        addReply("removal", 10, Event.Outcome.ACKNOWLEDGED, 1);
        addWrite("refused", 21, Event.Outcome.REFUSED, 0, "z=3");
        addReply("first", 22, Event.Outcome.ACKNOWLEDGED, 1);
        addLookup("reader", 15, firstRoot, "a=1 b=1 first=1");
        addLookup("reader", 25, secondRoot, "a=2 b=2 first=1 second=2");
        addLookup("audit", 26, secondRoot, "a=2 b=2 first=1 second=2");
        addEvent(new Event.Origins(List.of("origin")));
        addEvent(new Event.End(toMicros(400)));
    }

    static long toMicros(int seconds) {
        return seconds * 1_000_000L;
    }

    static Event.Range createRange(int limit, String records, String cursor) {
        return new Event.Range(COMPANY, "", "~", limit, parseRows(records), cursor);
    }

    void addEvent(Event event) {
        events.add(event);
    }

    void addWrite(String id, int time, Event.Outcome outcome, long version, String records) {
        List<Event.Operation> puts = parseRows(records).stream()
                .map(row -> new Event.Operation(COMPANY, row.key(), row.value()))
                .toList();
        addEvent(new Event.Write(id, toMicros(time - 1), List.of(), puts));
        addReply(id, time, outcome, version);
        if (outcome == Event.Outcome.ACKNOWLEDGED) {
            applyRecords(records);
        }
    }

    /** Changes the data root of later calls to {@link #signRoot}. */
    void applyRecords(String records) {
        parseRows(records).forEach(row -> tree.setRecord(COMPANY, row.key(), row.value()));
    }

    void addReply(String id, int time, Event.Outcome outcome, long version) {
        addEvent(new Event.Reply(id, toMicros(time - 1), toMicros(time), outcome, version, null));
    }

    void addLookup(String client, int time, String root, String records) {
        addLookup(client, time, root, createRange(128, records, null));
    }

    /** The lookup starts at 0 s, so that only the time of its response orders it. */
    void addLookup(String client, int time, String root, Event.Range range) {
        addEvent(new Event.Lookup(
                client, 0, toMicros(time), toMicros(time), "mirror", root, List.of(range), client.equals("audit")));
    }

    void addProbe(int time, String root) {
        addEvent(new Event.Probe("origin", toMicros(time), toMicros(time), root, true, List.of(), true));
    }

    /** The clock of "reader" is {@code errorSeconds} ahead from {@code time}. */
    void addDevice(int time, int errorSeconds, boolean observed, boolean guessed, String... timeSources) {
        addEvent(new Event.Device(
                "reader",
                toMicros(time),
                errorSeconds * 1000L,
                observed,
                guessed,
                List.of(timeSources),
                null,
                null,
                ""));
    }

    void addTimeRequest(int time) {
        addEvent(new Event.TimeRequest("reader", toMicros(time)));
    }

    void addTimeProof(int time) {
        String text = "finchpost time 1\ntest\n%d %d\nhash\n".formatted(epoch, time * 1000L);
        addTimeRequest(time);
        addEvent(new Event.TimeProof("reader", toMicros(time), signNote(text, onlineKey)));
    }

    void addDirectoryLookup(int time, String root, String records) {
        var range = new Event.Range("mirror", "", "~", 128, parseRows(records), null);
        addEvent(new Event.DirectoryLookup(
                new Event.Lookup("reader", 0, toMicros(time), toMicros(time), "mirror", root, List.of(range), false)));
    }

    void rotateKey() {
        epoch++;
        onlineKey = generateKey();
        addEvent(new Event.Trust(signTrustRoot()));
    }

    String signRoot(long version, int time, Event.JournalRecord... journalRecords) {
        Stream.of(journalRecords).forEach(record -> tree.setRecord(record.partition(), record.key(), record.value()));
        return signNote(
                "finchpost root 1\ntest\n%d %d %d 4\n%s\n%s\n"
                        .formatted(epoch, version, time * 1000L, tree.computeRoot(), directory.computeRoot()),
                onlineKey);
    }

    private String signTrustRoot() {
        return signNote(
                "finchpost trust 1\ntest\n%d recovery 1\n%s\n%s\n"
                        .formatted(epoch, formatKey(onlineKey), formatKey(offlineKey)),
                offlineKey);
    }

    private static String formatKey(KeyPair key) {
        byte[] encoded = key.getPublic().getEncoded();
        return "test+0+"
                + Base64.getEncoder().encodeToString(Arrays.copyOfRange(encoded, encoded.length - 33, encoded.length));
    }

    private static String signNote(String text, KeyPair key) {
        try {
            Signature signer = Signature.getInstance("Ed25519");
            signer.initSign(key.getPrivate());
            signer.update(text.getBytes(UTF_8));
            byte[] field = new byte[68];
            signer.sign(field, 4, 64);
            return text + "\n— test " + Base64.getEncoder().encodeToString(field) + "\n";
        } catch (GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }

    Report checkHistory() {
        return HistoryChecker.checkHistory(new History(events));
    }

    List<Promise> listViolatedPromises() {
        return checkHistory().promises().stream()
                .filter(result -> result.verdict() == Report.Verdict.VIOLATED)
                .map(Report.PromiseResult::promise)
                .toList();
    }

    private static List<Event.Row> parseRows(String records) {
        return Stream.of(records.split(" ", -1))
                .map(record ->
                        new Event.Row(record.substring(0, record.indexOf('=')), Value.of(record.getBytes(UTF_8))))
                .toList();
    }

    private static KeyPair generateKey() {
        try {
            return KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new AssertionError(e);
        }
    }
}
