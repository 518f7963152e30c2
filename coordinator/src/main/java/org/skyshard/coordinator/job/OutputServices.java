package org.skyshard.coordinator.job;

import org.skyshard.cluster.rpc.RpcChannels;
import org.skyshard.coordinator.job.table.PersonalTables;
import org.skyshard.exchange.partial.PartialFetcher;

/** What an attempt of a job needs to store its result or its personal table. */
record OutputServices(
        RpcChannels channels,
        PartialFetcher fetcher,
        PartPacker partPacker,
        ByteQuotas byteQuotas,
        PersonalTables tables) {}
