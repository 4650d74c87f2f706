package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.CredentialFiles;
import com.finchpost.origin.admin.AdminApi;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.config.AdminConfig;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a credential file. */
final class AdminOptions {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The admin.json with your credential.")
    Path file;

    AdminConfig readConfig() throws IOException {
        return CredentialFiles.readCredential(file);
    }

    AdminApi.Overview fetchOverview() throws IOException, InterruptedException {
        try (AdminClient client = openClient()) {
            return client.fetchOverview();
        }
    }

    RecordApi.CompanySummary fetchCompany(CompanyId company) throws IOException, InterruptedException {
        try (RecordClient client = openRecordClient()) {
            return client.fetchCompany(company);
        }
    }

    RecordClient openRecordClient() throws IOException {
        return new RecordClient(readConfig());
    }

    AdminClient openClient() throws IOException {
        return new AdminClient(readConfig());
    }
}
