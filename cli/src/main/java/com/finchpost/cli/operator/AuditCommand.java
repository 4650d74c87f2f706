package com.finchpost.cli.operator;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TerminalText;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.origin.moderation.AuditEntry;
import com.finchpost.origin.moderation.AuditTrail;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.time.LocalDate;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "audit", description = "Show who changed which keys, when and why, oldest first.")
public final class AuditCommand extends PrintingCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions admin;

    @Option(names = "--since", paramLabel = "DATE", description = "Start at this day in UTC, such as 2027-01-31.")
    private @Nullable LocalDate since;

    @Option(names = "--json", description = "Print one JSON object per transaction.")
    private boolean json;

    @Parameters(arity = "0..1", paramLabel = "COMPANY", description = "Show only transactions that changed it.")
    private @Nullable String company;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CompanyId companyId = company == null ? null : CompanyId.parse(company);
        long startMillis = since == null ? 0 : TimeUnit.DAYS.toMillis(Math.max(0, since.toEpochDay()));
        try (RecordClient client = admin.openRecordClient()) {
            for (AuditTrail.Position next = new AuditTrail.Position(startMillis, 0); next != null; ) {
                AuditTrail.Page page = client.fetchAuditPage(next, companyId);
                page.entries()
                        .forEach(entry -> getOutput()
                                .append(json ? Json.encodeLine(entry) : formatEntry(entry))
                                .append('\n'));
                checkOutput();
                next = page.next();
            }
        }
        return 0;
    }

    private static String formatEntry(AuditEntry entry) {
        String heading = "%s  version %d  %s  %s"
                .formatted(entry.time(), entry.version(), entry.credential(), requireNonNullElse(entry.reason(), ""));
        Stream<String> changes = entry.operations().stream()
                .map(change -> "  " + Ascii.toLowerCase(change.op().name()) + " " + change.company()
                        + (change.key() == null ? "" : " " + change.key()));
        return Stream.concat(Stream.of(heading.stripTrailing()), changes)
                .map(TerminalText::escapeControls)
                .collect(Collectors.joining("\n"));
    }
}
