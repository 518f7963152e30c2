package org.skyshard.coordinator.schedule;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.skyshard.exchange.protocol.Maintenance;
import org.skyshard.exchange.protocol.Partial;

/** The accepted partials of one stage whose files one process has written or checked. */
final class HeldPartials {
    record Holder(String id, long incarnation) {
        static Holder fromPartial(Partial partial) {
            return new Holder(partial.getHolderId(), partial.getHolderIncarnation());
        }
    }

    final Holder holder;
    final Map<String, Partial> partialsByName = new LinkedHashMap<>();

    /** The check that a failed read has made necessary. */
    Maintenance.@Nullable Kind requiredCheck;

    boolean checking;
    boolean checkFailed;

    /** When the last check ended. A task that started earlier reports nothing new. */
    @Nullable
    Long checkNanos;

    int readFailureCount;

    /** While the partials are unreadable: when they are given up. */
    @Nullable
    Long deadlineNanos;

    HeldPartials(Holder holder) {
        this.holder = holder;
    }

    List<Partial> listPartials() {
        return List.copyOf(partialsByName.values());
    }
}
