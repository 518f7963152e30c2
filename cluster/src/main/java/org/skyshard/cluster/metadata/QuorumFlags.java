package org.skyshard.cluster.metadata;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.skyshard.cluster.concurrent.Concurrency;
import org.skyshard.cluster.proto.FlagRequest;
import org.skyshard.cluster.proto.FlagState;
import org.skyshard.cluster.proto.QuorumFlag;
import org.skyshard.common.ErrorCode;
import org.skyshard.common.SkyshardException;

/**
 * Linearizable flags that can only be set. They are in the memory of a majority of the metadata members, and so, unlike
 * ZooKeeper's entries, stay available during an election. Thread-safe.
 *
 * <p>A flag counts as set only once a majority has it. Any other majority includes one of those members, which either
 * still has the flag or has restarted. Only processes that are older than the flag can therefore confirm that it is unset.
 */
public final class QuorumFlags {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    public enum Value {
        SET,
        UNSET,
        /** Too few members have answered, or too many have restarted. */
        UNKNOWN
    }

    private final MemberClient client;

    public QuorumFlags(MemberClient client) {
        this.client = client;
    }

    /** Returns a new flag. It waits for every member, so that the flag stays readable after any of them fails. */
    public QuorumFlag createFlag() {
        QuorumFlag.Builder flag = QuorumFlag.newBuilder().setId(new SecureRandom().nextLong());
        List<FlagState> states = streamStates(flag.getId(), false).toList();
        if (!hasMajority(states.stream())) {
            throw new SkyshardException(
                    ErrorCode.UNAVAILABLE,
                    "only " + states.size()
                            + " metadata members, which is no majority, are reachable and run this version; see 'skyshard metadata status'");
        }
        states.forEach(state -> flag.addIncarnations(state.getIncarnation()));
        return flag.build();
    }

    /** Returns false if no majority has confirmed it. The flag may then still become set. */
    public boolean setFlag(QuorumFlag flag) {
        return hasMajority(streamStates(flag.getId(), true));
    }

    public Value readFlag(QuorumFlag flag) {
        int unsetCount = 0;
        for (Iterator<FlagState> states = streamStates(flag.getId(), false).iterator(); states.hasNext(); ) {
            FlagState state = states.next();
            if (state.getSet()) {
                return setFlag(flag) ? Value.SET : Value.UNKNOWN;
            }
            if (flag.getIncarnationsList().contains(state.getIncarnation())
                    && ++unsetCount > state.getMemberCount() / 2) {
                return Value.UNSET;
            }
        }
        return Value.UNKNOWN;
    }

    /** See {@link MetadataStore#fetchIncarnations}. */
    Set<Long> fetchIncarnations(Set<Long> knownIncarnations) {
        Set<Long> incarnations = new HashSet<>();
        for (Iterator<FlagState> states = streamStates(0, false).iterator(); states.hasNext(); ) {
            FlagState state = states.next();
            incarnations.add(state.getIncarnation());
            if (incarnations.size() > state.getMemberCount() / 2
                    && !Collections.disjoint(incarnations, knownIncarnations)) {
                break;
            }
        }
        return incarnations;
    }

    private static boolean hasMajority(Stream<FlagState> states) {
        AtomicInteger count = new AtomicInteger();
        return states.anyMatch(state -> count.incrementAndGet() > state.getMemberCount() / 2);
    }

    /** The stream waits for each answer only when it is consumed. */
    private Stream<FlagState> streamStates(long id, boolean set) {
        return client.updateFlag(FlagRequest.newBuilder().setId(id).setSet(set).build(), CALL_TIMEOUT).stream()
                .mapMulti((answer, states) -> {
                    try {
                        states.accept(answer.get());
                    } catch (ExecutionException _) {
                        // The other members may be a majority.
                    } catch (InterruptedException interruption) {
                        throw Concurrency.restoreInterrupt(interruption);
                    }
                });
    }
}
