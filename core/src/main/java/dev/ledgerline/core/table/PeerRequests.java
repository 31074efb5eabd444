package dev.ledgerline.core.table;

import dev.ledgerline.core.cluster.Peers;
import dev.ledgerline.core.cluster.Router;
import dev.ledgerline.core.cluster.members.Members;
import dev.ledgerline.core.memory.Allowance;
import dev.ledgerline.core.runtime.Pending;
import dev.ledgerline.core.sequence.Feed;
import dev.ledgerline.core.sequence.RollCall;
import java.time.Duration;
import java.util.Optional;

/** Brings what other coordinators send to the table that it is for. Thread-safe. */
record PeerRequests(OpenTables tables, Members members, Peers peers) {
    Pending<byte[]> receive(String name, byte[] request, Duration waited) {
        if (TableShares.isWakeUpCall(request)) {
            Optional.ofNullable(tables.find(name))
                    .ifPresent(table -> table.activity().holdAwake(TableShares.CALL_LASTS));
            return Pending.done(request);
        }
        byte[] opinion = tables.isLoaded(name) ? null : Router.secondOpinion(peers, name, request);
        if (opinion != null) {
            return Pending.done(opinion);
        }
        try (Allowance.Share unused = tables.loadIfAbsent(name)) {
            OpenTable table = tables.find(name);
            if (table == null) {
                return Router.disown();
            }
            tables.noteUse(table);
            return table.router().receive(request, waited);
        }
    }

    byte[] slotsAfter(String name, Feed.Question question) {
        OpenTable table = tables.peek(name);
        if (question.isRollCall()) {
            return RollCall.answer(table == null ? null : table.log(), members, question);
        } else if (table == null) {
            return new byte[0];
        }
        tables.noteUse(table);
        return table.feed().answer(question);
    }
}
