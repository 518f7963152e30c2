package org.skyshard.tap.http;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings common to all requests.
 *
 * @param publicUrl the base URL that clients use; if absent, each request's own scheme and Host header
 * @param temporaryDirectory holds the uploaded files of running requests
 * @param bodyMemory bounds the multipart bodies that stay in memory because the disk has no space for them
 * @param textMemory bounds the parameters in request bodies while they are read and decoded
 */
public record RequestSettings(
        @Nullable URI publicUrl,
        Path temporaryDirectory,
        BufferBudget bodyMemory,
        BufferBudget textMemory,
        long maxUploadBytes,
        Duration stallTimeout) {}
