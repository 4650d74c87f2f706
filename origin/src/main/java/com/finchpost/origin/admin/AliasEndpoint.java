package com.finchpost.origin.admin;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.index.AliasGuard;
import com.finchpost.origin.index.AliasIndex;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.server.Handler;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Tells moderators a company's redirect record and its aliases, with every acknowledged write. */
final class AliasEndpoint {
    private final ReplicatedState state;

    AliasEndpoint(ReplicatedState state) {
        this.state = state;
    }

    void registerRoutes(Router router, Executor executor) {
        router.get(RecordApi.ALIASES_PATH, TrafficClass.OPERATIONS, Handler.ofBlocking(executor, this::listAliases));
        router.get(
                RecordApi.REDIRECTS_PATH + "/{company}",
                TrafficClass.OPERATIONS,
                Handler.ofBlocking(executor, this::getRedirect));
    }

    private Response getRedirect(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        // Each edit starts with this read. Its write could fail over to a node of 0.6.0, which checks no alias.
        state.requireLogFormat(LogFormat.ALIASES);
        CompanyId company = JsonBodies.validateInput(() -> CompanyId.parse(request.getPathParameter("company")));
        try (StoreSnapshot snapshot = state.openCurrentSnapshot()) {
            Bytes value = snapshot.getValue(TreeId.DATA, Redirect.createKey(company.partitionHash()));
            return JsonBodies.createResponse(new RecordApi.RedirectRecord(value == null ? null : value.toUtf8()));
        }
    }

    private Response listAliases(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        Hash company = parseCompany(request.getParameter("company"));
        Hash after = parseCompany(request.getParameter("after"));
        boolean listsSellers = request.getLongParameter(RecordApi.SELLERS_PARAMETER, 0) != 0;
        List<RecordApi.AliasEntry> aliases = new ArrayList<>();
        try (StoreSnapshot snapshot = state.openCurrentSnapshot()) {
            AliasIndex.visitAliases(snapshot, (alias, target) -> {
                if (aliases.size() < RecordApi.MAX_BATCH_SIZE
                        && (after == null || alias.compareTo(after) > 0)
                        && (company == null || company.equals(alias) || company.equals(target))) {
                    Bytes value = snapshot.getValue(TreeId.DATA, Redirect.createKey(alias));
                    if (value != null && Redirect.decode(value.toUtf8()) instanceof Redirect.Alias(String name)) {
                        aliases.add(new RecordApi.AliasEntry(
                                CompanyNames.findCompany(snapshot, alias).toString(),
                                name,
                                listsSellers ? findSellerName(snapshot, alias) : null));
                    }
                }
            });
        }
        return JsonBodies.createResponse(new RecordApi.AliasList(aliases));
    }

    private static @Nullable String findSellerName(StoreSnapshot snapshot, Hash host) {
        return AliasGuard.findStoredSeller(snapshot, host)
                .map(seller -> CompanyNames.findCompany(snapshot, seller).toString())
                .orElse(null);
    }

    private static @Nullable Hash parseCompany(@Nullable String parameter) {
        return parameter == null
                ? null
                : JsonBodies.validateInput(() -> CompanyId.parse(parameter)).partitionHash();
    }
}
