package org.skyshard.tap.protocol;

import org.skyshard.tap.monitoring.QueryRecorder;

/** The components that synchronous and asynchronous queries share. */
public record ProtocolContext(
        UploadReader uploadReader, ResultSender resultSender, QuotaEnforcer quotas, QueryRecorder recorder) {}
