package com.finchpost.cli.terminal;

import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;

/**
 * Tells {@code write} that {@code diff} has checked the id order of a whole company, which its few changed reviews do not
 * show. The marker is a precondition that always holds, so the line stays valid for the write API of every release.
 */
public final class IdOrderMarker {
    private static final String KEY = "finchpost/id-order-checked";

    private IdOrderMarker() {}

    public static Precondition createPrecondition(String company) {
        return new Precondition(company, KEY, false, null);
    }

    public static boolean hasMarker(Transaction transaction) {
        return transaction.listPreconditions().stream()
                .anyMatch(precondition -> precondition.key().equals(KEY));
    }
}
